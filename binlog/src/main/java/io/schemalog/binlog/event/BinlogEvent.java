package io.schemalog.binlog.event;

import static io.schemalog.binlog.event.EventTypes.HEADER_LENGTH;

import io.schemalog.codec.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One event, with its header and without its checksum. Only its head is in memory, so an event of
 * any size can be skipped or decompressed. The remainder can be read once. Not thread-safe.
 */
public final class BinlogEvent {
  /** Covers a row event's table id, and the fields before a compressed payload. */
  private static final int MAX_HEAD_BYTES = 64 << 10;

  private static final int END_POSITION_OFFSET = 13;
  private static final int FLAGS_OFFSET = 17;

  private final byte[] array;
  private final int offset;
  private final int headLength;
  private final long length;
  private final InputStream input;
  private long unreadBytes;
  private String fileName = "";

  /** Creates an event that is in memory as a whole. */
  public BinlogEvent(byte[] array, int offset, int length) {
    this(array, offset, length, length, new ByteArrayInputStream(array, 0, 0));
  }

  /** Creates an event of {@code length} bytes, of which {@code remainder} follows {@code head}. */
  public BinlogEvent(byte[] head, long length, InputStream remainder) {
    this(head, 0, head.length, length, remainder);
  }

  private BinlogEvent(byte[] array, int offset, int headLength, long length, InputStream input) {
    this.array = array;
    this.offset = offset;
    this.headLength = headLength;
    this.length = length;
    this.input = input;
    this.unreadBytes = length - headLength;
  }

  /**
   * Reads the head of the next event of {@code input}, or returns null at the end of the input.
   *
   * @param checksumLength how many bytes at the event's end are left in {@code input}
   */
  public static @Nullable BinlogEvent read(InputStream input, int checksumLength)
      throws IOException {
    byte[] header = input.readNBytes(HEADER_LENGTH);
    if (header.length == 0) {
      return null;
    }
    EventReader reader = new EventReader(header, 0, header.length);
    reader.skip(EventTypes.LENGTH_OFFSET);
    long length = reader.readLittleEndian(4) - checksumLength;
    byte[] head = extendArray(header, (int) Math.min(length, MAX_HEAD_BYTES), input);
    return new BinlogEvent(head, 0, head.length, length, input);
  }

  /** Returns one of {@link EventTypes}. */
  public int getType() {
    return array[offset + EventTypes.TYPE_OFFSET] & 0xFF;
  }

  public long getEpochSecond() {
    return new EventReader(array, offset, headLength).readLittleEndian(4);
  }

  public int getFlags() {
    return new EventReader(array, offset + FLAGS_OFFSET, 2).readSize(2);
  }

  public void setFileName(String name) {
    fileName = name;
  }

  /** Returns where the next event starts. An event in a compressed transaction has no offset. */
  public BinlogOffset getEndOffset() {
    return new BinlogOffset(
        fileName, new EventReader(array, offset + END_POSITION_OFFSET, 4).readLittleEndian(4));
  }

  public long getBodyLength() {
    return length - HEADER_LENGTH;
  }

  /** Returns the part of the body that is in memory. */
  public EventReader getHead() {
    return new EventReader(array, offset + HEADER_LENGTH, headLength - HEADER_LENGTH);
  }

  /** Returns the header and {@link #getHead}. */
  public byte[] copyHead() {
    return Arrays.copyOfRange(array, offset, offset + headLength);
  }

  /** Returns the whole body. The caller has checked {@link #getBodyLength}. */
  public EventReader readBody() throws IOException {
    if (length == headLength) {
      return getHead();
    }
    byte[] whole = extendArray(array, Math.toIntExact(length), openRemainder());
    return new EventReader(whole, HEADER_LENGTH, whole.length - HEADER_LENGTH);
  }

  /** Advances the input to the event's end. */
  public void skipRemainder() throws IOException {
    if (unreadBytes > 0) {
      openRemainder().transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Returns the unread bytes after the head. Closing the result has no effect. */
  public InputStream openRemainder() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : bytes[0] & 0xFF;
      }

      @Override
      public int read(byte[] target, int targetOffset, int maxBytes) throws IOException {
        if (unreadBytes == 0) {
          return -1;
        }
        int byteCount = input.read(target, targetOffset, (int) Math.min(maxBytes, unreadBytes));
        if (byteCount < 0) {
          throw createTruncationError(length);
        }
        unreadBytes -= byteCount;
        return byteCount;
      }
    };
  }

  private static byte[] extendArray(byte[] prefix, int length, InputStream input)
      throws IOException {
    byte[] extended = Arrays.copyOf(prefix, length);
    if (prefix.length + input.readNBytes(extended, prefix.length, length - prefix.length)
        < length) {
      throw createTruncationError(length);
    }
    return extended;
  }

  private static MalformedDataException createTruncationError(long length) {
    return new MalformedDataException("an event ends before its byte " + length);
  }
}
