package io.schemalog.binlog.event;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.Checksum;

/** Reads the body of an event of any size in bounded memory. Not thread-safe. */
public final class EventWindow {
  /** The least that {@link #getReader} has, unless the event ends before. */
  public static final int MIN_BYTES = 32 << 10;

  private final InputStream remainder;
  private EventReader reader;
  private long unreadBytes;

  public EventWindow(BinlogEvent event) {
    reader = event.getHead();
    remainder = event.openRemainder();
    unreadBytes = event.getBodyLength() - reader.remaining();
  }

  public long countRemainingBytes() {
    return reader.remaining() + unreadBytes;
  }

  /** Returns a reader at the current position, which is valid until the next call. */
  public EventReader getReader() throws IOException {
    if (unreadBytes > 0 && reader.remaining() < MIN_BYTES) {
      int keptLength = reader.remaining();
      byte[] window = new byte[keptLength + (int) Math.min(unreadBytes, 2 * MIN_BYTES)];
      System.arraycopy(reader.array(), reader.position(), window, 0, keptLength);
      unreadBytes -= remainder.readNBytes(window, keptLength, window.length - keptLength);
      reader = new EventReader(window, 0, window.length);
    }
    return reader;
  }

  /** Consumes {@code length} bytes, and adds them to {@code checksum}. */
  public void skipBytes(int length, Checksum checksum) throws IOException {
    for (int left = length; left > 0; ) {
      EventReader current = getReader();
      // At the event's end, skipping one byte throws.
      int byteCount = Math.clamp(current.remaining(), 1, left);
      checksum.update(current.array(), current.skip(byteCount), byteCount);
      left -= byteCount;
    }
  }
}
