package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteReader;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The encodings in which one table's rows are stored. A schema change touches no row: a stored
 * value starts with the number of its format, and is converted to the current one when it is read.
 *
 * <p>Immutable and readable by any thread, except for the row counts, which the event loop owns.
 */
final class RowFormats {
  /**
   * Unlike added and dropped columns, changes of type do not compose: each costs every older row
   * one more conversion when it is read. So the rows are rewritten after this many.
   */
  private static final int TYPE_CHANGES_PER_COMPACTION = 16;

  /** Keeps a shard with very many tables from rewriting their rows at every change. */
  private static final int MIN_FORMATS_PER_COMPACTION = 8;

  /** Fewer formats suffice if their converters retain more than this. */
  private static final int MAX_SHORT_CHAIN_BYTES = 256 << 10;

  /** Or if the rows take less than this multiple of them, which bounds the sum over all tables. */
  private static final int ROW_BYTES_PER_CHAIN_BYTE = 4;

  private static final int MAX_CACHED_CONVERTERS = 256;

  /** Shared by all versions of the table. */
  private static final class RowCounts {
    long inCurrentFormat;
    long inOldFormats;
  }

  private final int currentNumber;
  private final ConverterChain chain;
  private final RowCounts rowCounts;

  /** The changes of type since rows were last rewritten, or since all had the current format. */
  private final int typeChangeCount;

  private volatile @Nullable Map<Integer, RowConverter> convertersByFormat;

  RowFormats() {
    this(0, new ConverterChain(0), new RowCounts(), 0);
  }

  private RowFormats(
      int currentNumber, ConverterChain chain, RowCounts rowCounts, int typeChangeCount) {
    this.currentNumber = currentNumber;
    this.chain = chain;
    this.rowCounts = rowCounts;
    this.typeChangeCount = typeChangeCount;
  }

  /**
   * Returns the formats after a change, in constant time. They take over the row counts. Older
   * formats are forgotten once no row has any of them.
   */
  RowFormats evolve(RowConverter change, ConverterCache converters) {
    boolean hasOldRows = rowCounts.inOldFormats > 0;
    int nextNumber = currentNumber;
    if (!change.isIdentity() && rowCounts.inCurrentFormat > 0) {
      nextNumber++;
      rowCounts.inOldFormats += rowCounts.inCurrentFormat;
      rowCounts.inCurrentFormat = 0;
    }
    ConverterChain retained = hasOldRows ? chain : new ConverterChain(currentNumber);
    if (rowCounts.inOldFormats == 0) {
      return new RowFormats(nextNumber, retained, rowCounts, 0);
    }
    return new RowFormats(
        nextNumber,
        retained.append(change, nextNumber, converters),
        rowCounts,
        (hasOldRows && !needsCompaction() ? typeChangeCount : 0) + (change.canFail() ? 1 : 0));
  }

  /** Returns whether the change that made these formats should start a rewrite of the old rows. */
  boolean needsCompaction() {
    return typeChangeCount == TYPE_CHANGES_PER_COMPACTION;
  }

  /**
   * Returns whether old rows should be rewritten since their converters exceed {@code maxBytes}.
   */
  boolean exceedsConverterLimit(long maxBytes, long rowBytes) {
    return (chain.getLength() >= MIN_FORMATS_PER_COMPACTION
            || chain.getRetainedBytes()
                > Math.min(MAX_SHORT_CHAIN_BYTES, rowBytes / ROW_BYTES_PER_CHAIN_BYTE))
        && chain.getRetainedBytes() > maxBytes;
  }

  /** Returns the stored value for a row in the current definition. */
  byte[] encode(byte[] row) {
    int headerBytes =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(currentNumber | 1), 7);
    byte[] value = new byte[headerBytes + row.length];
    for (int index = 0; index < headerBytes; index++) {
      value[index] =
          (byte) (((currentNumber >>> (7 * index)) & 0x7F) | (index < headerBytes - 1 ? 0x80 : 0));
    }
    System.arraycopy(row, 0, value, headerBytes, row.length);
    return value;
  }

  /** Returns a stored value as a row in the current definition. */
  byte[] decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int number = reader.readVarInt();
    byte[] row = reader.readRaw(reader.remaining());
    return number == currentNumber ? row : getConverter(number).convert(row);
  }

  /** Resets {@code cursor} to the result of {@link #decode}, without a copy if possible. */
  RowCursor openRow(byte[] value, RowCursor cursor) {
    if (value[0] == currentNumber) {
      return cursor.reset(value, 1, value.length - 1);
    }
    ByteReader reader = new ByteReader(value);
    return reader.readVarInt() == currentNumber
        ? cursor.reset(value, reader.position(), reader.remaining())
        : cursor.reset(decode(value));
  }

  /** Records that a stored value, if not null, was added (+1) or removed (-1). */
  void countRow(byte @Nullable [] value, int delta) {
    if (value != null) {
      int number = new ByteReader(value).readVarInt();
      if (number == currentNumber) {
        rowCounts.inCurrentFormat += delta;
      } else {
        rowCounts.inOldFormats += delta;
      }
    }
  }

  private RowConverter getConverter(int oldNumber) {
    // Threads that race here only repeat some work.
    Map<Integer, RowConverter> cache = convertersByFormat;
    if (cache == null) {
      cache = new ConcurrentHashMap<>(2);
      convertersByFormat = cache;
    }
    RowConverter converter = cache.get(oldNumber);
    if (converter == null) {
      converter = chain.composeFrom(oldNumber);
      if (cache.size() < MAX_CACHED_CONVERTERS) {
        cache.put(oldNumber, converter);
      }
    }
    return converter;
  }
}
