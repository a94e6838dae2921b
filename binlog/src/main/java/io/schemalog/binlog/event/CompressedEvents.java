package io.schemalog.binlog.event;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.jspecify.annotations.Nullable;

/** The events in an event of {@link EventTypes#TRANSACTION_PAYLOAD}, decompressed one at a time. */
public final class CompressedEvents implements Closeable {
  private static final int COMPRESSION_FIELD = 2;
  private static final int ZSTD = 0;

  private final InputStream input;
  private @Nullable BinlogEvent current;

  public CompressedEvents(BinlogEvent event) throws IOException {
    EventReader body = event.getHead();
    boolean isCompressed = false;
    for (long field = body.readPackedLong(); field != 0; field = body.readPackedLong()) {
      EventReader value = body.readSlice(body.readPackedSize());
      isCompressed |= field == COMPRESSION_FIELD && value.readPackedLong() == ZSTD;
    }
    InputStream payload =
        new SequenceInputStream(
            new ByteArrayInputStream(body.array(), body.position(), body.remaining()),
            event.openRemainder());
    input =
        isCompressed ? new BufferedInputStream(new ZstdInputStreamNoFinalizer(payload)) : payload;
  }

  /** Skips what is unread of the previous event, and returns the next, or null after the last. */
  public @Nullable BinlogEvent readEvent() throws IOException {
    if (current != null) {
      current.skipRemainder();
    }
    current = BinlogEvent.read(input, /* checksumLength= */ 0);
    return current;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
