package io.schemalog.kafka.table;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An additive hash of a table's rows, which does not depend on their order. It has the sum of
 * hash(key), and for each column the sum of hash(key) * hash(value). A value has the same hash in
 * every type that holds it. Hashes are stored, so these functions must not change. Not thread-safe.
 */
public final class RowHash {
  private static final long[] NO_COLUMNS = {};

  private long rowCount;
  private long keySum;

  /** By ordinal. Missing elements are 0, which is also the hash of NULL. */
  private long[] columnSums = NO_COLUMNS;

  public long getRowCount() {
    return rowCount;
  }

  public boolean isEmpty() {
    return rowCount == 0 && keySum == 0;
  }

  public boolean hasSameKeys(RowHash other) {
    return rowCount == other.rowCount && keySum == other.keySum;
  }

  public long getColumnSum(int ordinal) {
    return ordinal < columnSums.length ? columnSums[ordinal] : 0;
  }

  /** Returns the sum of a column that has {@code value} in every row. */
  public long computeConstantSum(@Nullable Object value) {
    return keySum * hashValue(value);
  }

  /** Returns the sum of a column with unknown values, which equals no other. */
  public long createUnknownSum() {
    return isEmpty() ? 0 : ThreadLocalRandom.current().nextLong();
  }

  /** Returns a hash of the same keys with other columns. */
  public RowHash withColumnSums(long[] sums) {
    RowHash hash = new RowHash();
    hash.rowCount = rowCount;
    hash.keySum = keySum;
    hash.columnSums = isEmpty() ? NO_COLUMNS : sums;
    return hash;
  }

  public RowHash copy() {
    return withColumnSums(columnSums.clone());
  }

  public void applyRow(ChangeEvent.RowChanged event) {
    addRow(event.before(), -1);
    addRow(event.after(), 1);
  }

  void encode(ByteWriter writer) {
    writer.writeSignedVarLong(rowCount);
    writer.writeLong(keySum);
    writer.writeVarInt(columnSums.length);
    Arrays.stream(columnSums).forEach(writer::writeLong);
  }

  static RowHash decode(ByteReader reader) {
    RowHash hash = new RowHash();
    hash.rowCount = reader.readSignedVarLong();
    hash.keySum = reader.readLong();
    hash.columnSums = new long[reader.readLength()];
    Arrays.setAll(hash.columnSums, _ -> reader.readLong());
    return hash;
  }

  private void addRow(@Nullable Row row, int sign) {
    if (row == null) {
      return;
    }
    TableDefinition definition = row.definition();
    List<ColumnType> types = definition.columnTypes();
    RowCursor cursor = row.open(new RowCursor());
    long[] valueHashes = new long[types.size()];
    Arrays.setAll(valueHashes, ordinal -> hashValue(cursor.next().getValue(types.get(ordinal))));
    long keyHash = 0;
    List<Integer> keyOrdinals = definition.primaryKeyOrdinals();
    for (int ordinal : keyOrdinals) {
      keyHash = mixBits(keyHash + valueHashes[ordinal]);
    }
    // An odd factor loses no bit of the value's hash.
    long factor = sign * (keyHash | 1);
    if (columnSums.length < valueHashes.length) {
      columnSums = Arrays.copyOf(columnSums, valueHashes.length);
    }
    for (int ordinal = 0; ordinal < valueHashes.length; ordinal++) {
      columnSums[ordinal] += factor * valueHashes[ordinal];
    }
    keySum += factor;
    rowCount += sign;
  }

  /** Each kind of value starts from another constant. */
  private static long hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Long number -> mixBits(mixBits(1) + number);
      case BigDecimal number -> hashDecimal(number.stripTrailingZeros());
      case Number number -> mixBits(mixBits(2) + Double.doubleToLongBits(number.doubleValue()));
      case LocalDate date -> hashValue(date.atStartOfDay());
      case LocalDateTime time -> mixBits(mixBits(3) + Values.toEpochMicros(time));
      case Duration time -> mixBits(mixBits(4) + time.toNanos());
      case byte[] bytes -> {
        long hash = mixBits(5);
        for (byte element : bytes) {
          hash = addElement(hash, element);
        }
        yield mixBits(hash);
      }
      default -> hashText(mixBits(6), (String) value);
    };
  }

  private static long hashDecimal(BigDecimal number) {
    return number.scale() <= 0 && number.toBigInteger().bitLength() < Long.SIZE
        ? hashValue(number.longValue())
        : hashText(mixBits(7), number.toString());
  }

  private static long hashText(long seed, String text) {
    long hash = seed;
    for (int index = 0; index < text.length(); index++) {
      hash = addElement(hash, text.charAt(index));
    }
    return mixBits(hash);
  }

  private static long addElement(long hash, int element) {
    return Long.rotateLeft((hash + element) * 0x9e3779b97f4a7c15L, 29);
  }

  /** The output function of SplitMix64. */
  private static long mixBits(long input) {
    long bits = input + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
