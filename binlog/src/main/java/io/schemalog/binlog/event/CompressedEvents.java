package io.schemalog.binlog.event;

import static io.schemalog.binlog.event.EventTypes.HEADER_LENGTH;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.schemalog.codec.MalformedDataException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The events in an event of {@link EventTypes#TRANSACTION_PAYLOAD}, decompressed one at a time. */
public final class CompressedEvents implements Closeable {
  private static final int COMPRESSION_FIELD = 2;
  private static final int ZSTD = 0;

  private final InputStream input;

  public CompressedEvents(EventReader body) throws IOException {
    boolean isCompressed = false;
    for (long field = body.readPackedLong(); field != 0; field = body.readPackedLong()) {
      EventReader value = body.readSlice(body.readPackedSize());
      isCompressed |= field == COMPRESSION_FIELD && value.readPackedLong() == ZSTD;
    }
    InputStream payload = new ByteArrayInputStream(body.array(), body.position(), body.remaining());
    input =
        isCompressed ? new BufferedInputStream(new ZstdInputStreamNoFinalizer(payload)) : payload;
  }

  /** Returns the next event with its header, or null after the last. */
  public byte @Nullable [] readEvent() throws IOException {
    byte[] header = input.readNBytes(HEADER_LENGTH);
    if (header.length == 0) {
      return null;
    }
    EventReader reader = new EventReader(header, 0, header.length);
    reader.skip(EventTypes.LENGTH_OFFSET);
    int length = reader.readSize(4);
    byte[] event = Arrays.copyOf(header, length);
    if (input.readNBytes(event, HEADER_LENGTH, length - HEADER_LENGTH) < length - HEADER_LENGTH) {
      throw new MalformedDataException("a compressed event ends before its length " + length);
    }
    return event;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
