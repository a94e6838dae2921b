package io.schemalog.protocol.change;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The complete images of one row before and after a change, in the row codec.
 *
 * @param before null for an insert
 * @param after null for a delete
 */
public record RowImages(byte @Nullable [] before, byte @Nullable [] after) {
  /** Flag in the first byte of the encoding: a length-prefixed before image follows. */
  public static final int HAS_BEFORE = 1;

  /** Flag in the first byte of the encoding: a length-prefixed after image comes last. */
  public static final int HAS_AFTER = 2;

  public RowImages(byte @Nullable [] before, byte @Nullable [] after) {
    if (before == null && after == null) {
      throw new IllegalArgumentException("before and after are both null");
    }
    this.before = before;
    this.after = after;
  }

  /** Returns the length of what {@link #encode} writes. */
  public int getEncodedLength() {
    return 1 + getEncodedLength(before) + getEncodedLength(after);
  }

  private static int getEncodedLength(byte @Nullable [] image) {
    return image == null ? 0 : ByteWriter.getVarLongLength(image.length) + image.length;
  }

  public void encode(ByteWriter writer) {
    writer.writeByte((before == null ? 0 : HAS_BEFORE) | (after == null ? 0 : HAS_AFTER));
    if (before != null) {
      writer.writeBytes(before);
    }
    if (after != null) {
      writer.writeBytes(after);
    }
  }

  public static RowImages decode(ByteReader reader) {
    int flags = reader.readByte();
    if (flags == 0 || flags > (HAS_BEFORE | HAS_AFTER)) {
      throw new MalformedDataException("invalid row image flags " + flags);
    }
    return new RowImages(
        (flags & HAS_BEFORE) == 0 ? null : reader.readBytes(),
        (flags & HAS_AFTER) == 0 ? null : reader.readBytes());
  }
}
