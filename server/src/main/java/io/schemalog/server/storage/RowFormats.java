package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encodings in which one table's rows are stored. A schema change touches no row: a stored
 * value starts with the number of its format, and is converted to the current one when it is read.
 *
 * <p>Immutable and readable by any thread, except for the row counts, which the event loop owns.
 */
final class RowFormats {
  private static final class Format {
    final int number;
    long rowCount;

    Format(int number) {
      this.number = number;
    }
  }

  private record OldFormat(Format format, RowConverter toCurrent) {}

  private final Format current;
  private final List<OldFormat> oldFormats;

  RowFormats() {
    this(new Format(0), List.of());
  }

  private RowFormats(Format current, List<OldFormat> oldFormats) {
    this.current = current;
    this.oldFormats = oldFormats;
  }

  /** Returns the formats after a change. Those that no row has any more are forgotten. */
  RowFormats evolve(RowConverter change, ConverterCache converters) {
    List<OldFormat> retained = new ArrayList<>();
    for (OldFormat old : oldFormats) {
      if (old.format().rowCount > 0) {
        retained.add(new OldFormat(old.format(), converters.concatenate(old.toCurrent(), change)));
      }
    }
    if (change.isIdentity() || current.rowCount == 0) {
      return new RowFormats(current, List.copyOf(retained));
    }
    retained.add(new OldFormat(current, change));
    return new RowFormats(new Format(current.number + 1), List.copyOf(retained));
  }

  /** Returns the stored value for a row in the current definition. */
  byte[] encode(byte[] row) {
    int headerBytes =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(current.number | 1), 7);
    byte[] value = new byte[headerBytes + row.length];
    for (int index = 0; index < headerBytes; index++) {
      value[index] =
          (byte) (((current.number >>> (7 * index)) & 0x7F) | (index < headerBytes - 1 ? 0x80 : 0));
    }
    System.arraycopy(row, 0, value, headerBytes, row.length);
    return value;
  }

  /** Returns a stored value as a row in the current definition. */
  byte[] decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int number = reader.readVarInt();
    byte[] row = reader.readRaw(reader.remaining());
    return number == current.number ? row : getOldFormat(number).toCurrent().convert(row);
  }

  /** Resets {@code cursor} to the result of {@link #decode}, without a copy if possible. */
  RowCursor openRow(byte[] value, RowCursor cursor) {
    ByteReader reader = new ByteReader(value);
    return reader.readVarInt() == current.number
        ? cursor.reset(value, reader.position(), reader.remaining())
        : cursor.reset(decode(value));
  }

  /** Records that a stored value, if not null, was added (+1) or removed (-1). */
  void countRow(byte @Nullable [] value, int delta) {
    if (value != null) {
      int number = new ByteReader(value).readVarInt();
      (number == current.number ? current : getOldFormat(number).format()).rowCount += delta;
    }
  }

  private OldFormat getOldFormat(int number) {
    int low = 0;
    int high = oldFormats.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      OldFormat old = oldFormats.get(middle);
      if (old.format().number == number) {
        return old;
      } else if (old.format().number < number) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    throw new IllegalStateException("a stored row has unknown format " + number);
  }
}
