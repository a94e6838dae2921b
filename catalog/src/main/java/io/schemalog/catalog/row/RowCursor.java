package io.schemalog.catalog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the fields of encoded rows without copying or boxing. Reusable; not thread-safe. */
public final class RowCursor {
  private byte[] array = {};
  private int start;
  private int limit;
  private int ordinal;
  private int headerOffset;
  private int payloadOffset;
  private int end;

  /** Positions the cursor before the first field of {@code row}. */
  public RowCursor reset(byte[] row) {
    return reset(row, 0, row.length);
  }

  /** Positions the cursor before the first field of a range, which may hold consecutive rows. */
  public RowCursor reset(byte[] bytes, int offset, int length) {
    array = bytes;
    start = offset;
    limit = offset + length;
    ordinal = -1;
    end = offset;
    return this;
  }

  public boolean hasNext() {
    return end < limit;
  }

  /** Moves to the next field, or throws {@link MalformedDataException} if it is not all there. */
  public RowCursor next() {
    int offset = end;
    long header = 0;
    for (int shift = 0; ; shift += 7) {
      if (offset >= limit || shift > 28) {
        throw createTruncatedError();
      }
      byte next = array[offset++];
      header |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        break;
      }
    }
    long length = Math.max(header - 1, 0);
    if (length > limit - offset) {
      throw createTruncatedError();
    }
    headerOffset = end;
    payloadOffset = offset;
    end = offset + (int) length;
    ordinal++;
    return this;
  }

  /** Moves to the field at the zero-based {@code targetOrdinal}; going back rescans the row. */
  public RowCursor seek(int targetOrdinal) {
    if (targetOrdinal < ordinal) {
      ordinal = -1;
      end = start;
    }
    while (ordinal < targetOrdinal) {
      next();
    }
    return this;
  }

  public boolean isNull() {
    return array[headerOffset] == 0;
  }

  /** Returns false for a BIGINT UNSIGNED, BIT or unscaled DECIMAL above {@link Long#MAX_VALUE}. */
  public boolean fitsLong() {
    return length() <= Long.BYTES;
  }

  /** Returns the low 64 bits of an integer, an unscaled DECIMAL, an epoch day or microseconds. */
  public long getLong() {
    if (payloadOffset == end) {
      return 0;
    }
    long value = array[payloadOffset];
    for (int offset = payloadOffset + 1; offset < end; offset++) {
      value = (value << Byte.SIZE) | (array[offset] & 0xFF);
    }
    return value;
  }

  public float getFloat() {
    return Float.intBitsToFloat((int) getLong());
  }

  public double getDouble() {
    return Double.longBitsToDouble(getLong());
  }

  public BigDecimal getDecimal(int scale) {
    return fitsLong()
        ? BigDecimal.valueOf(getLong(), scale)
        : new BigDecimal(new BigInteger(array, payloadOffset, length()), scale);
  }

  public String getString() {
    String text = new String(array, payloadOffset, length(), UTF_8);
    return text.indexOf('\uFFFD') < 0 ? text : Surrogates.decode(array, payloadOffset, length());
  }

  public byte[] getBytes() {
    return Arrays.copyOfRange(array, payloadOffset, end);
  }

  /** Returns the field in the representation of {@link Values}. */
  public @Nullable Object getValue(ColumnType type) {
    return isNull() ? null : getNonNullValue(type);
  }

  Object getNonNullValue(ColumnType type) {
    return switch (type.family()) {
      case INTEGER, BIT, YEAR -> fitsLong() ? (Object) getLong() : getDecimal(0);
      case DECIMAL -> getDecimal(type.scale());
      case FLOAT -> Float.valueOf(getFloat());
      case DOUBLE -> Double.valueOf(getDouble());
      case STRING, ENUM, SET, JSON -> getString();
      case BYTES -> getBytes();
      case DATE, DATETIME -> getDate(type);
      case TIME -> Values.fromMicros(getLong());
    };
  }

  private Object getDate(ColumnType type) {
    long field = getLong();
    if (ZeroDates.isZeroDate(field, type)) {
      return ZeroDates.formatField(field, type);
    }
    return type.kind() == TypeKind.DATE
        ? LocalDate.ofEpochDay(field)
        : Values.fromEpochMicros(field);
  }

  /** Returns the array that holds the payload, at {@link #offset} for {@link #length} bytes. */
  public byte[] array() {
    return array;
  }

  public int offset() {
    return payloadOffset;
  }

  public int length() {
    return end - payloadOffset;
  }

  /** Returns the offset just after the current field. */
  public int position() {
    return end;
  }

  /** Appends the current field, header included, to a row being written. */
  public void copyField(ByteWriter writer) {
    writer.writeRaw(array, headerOffset, end - headerOffset);
  }

  private MalformedDataException createTruncatedError() {
    return new MalformedDataException("row ends before the end of field " + (ordinal + 1));
  }
}
