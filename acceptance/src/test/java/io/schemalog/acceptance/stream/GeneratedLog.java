package io.schemalog.acceptance.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The content of a six-hour log, as a function of shard and index: table creations, then single-row
 * writes with schema changes and failovers spread evenly between them. Each change replaces a
 * column by another of the same type and moves the rest, so only the definition at a row's own
 * position decodes it correctly. Rows have the size and entropy of the load generator's.
 * Thread-safe.
 */
final class GeneratedLog {
  static final int TERM_COUNT = 6;
  static final Duration SPAN = Duration.ofHours(6);
  static final int ROWS_PER_TABLE = 20;

  /** The second column holds the index of the row's latest write. */
  static final int REVISION_ORDINAL = 1;

  static final byte[] TEXT_PREFIX = "note-".getBytes(US_ASCII);

  private static final long FIRST_CREATE_INDEX = 2;
  private static final int SHAPE_COUNT = 300;
  private static final int KEY_ID = 1;
  private static final int REVISION_ID = 2;

  /** The only other column that an update changes. */
  private static final int BALANCE_ID = 7;

  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.BIGINT,
          ColumnType.INT,
          ColumnType.INT,
          ColumnType.INT,
          ColumnType.decimal(12, 2),
          ColumnType.decimal(12, 2),
          ColumnType.varchar(64),
          ColumnType.varchar(64),
          ColumnType.of(TypeKind.DATETIME));

  static final int COLUMN_COUNT = TYPES.size();

  /** {@code table} as it is from the entry at {@code index}, after {@code number} changes. */
  record Version(int table, String name, int number, long index, TableDefinition definition) {}

  final long entryCount;
  final int tableCount;
  private final long[] changeIndexes;
  private final List<List<Version>> versionsByTable = new ArrayList<>();

  GeneratedLog(long entryCount, int tableCount, int changeCount) {
    long firstWriteIndex = FIRST_CREATE_INDEX + tableCount;
    long interval = (entryCount - firstWriteIndex) / (changeCount + 1);
    if (firstWriteIndex > entryCount / TERM_COUNT || interval < 2) {
      throw new IllegalArgumentException(
          "%d entries are too few for %d tables and %d changes"
              .formatted(entryCount, tableCount, changeCount));
    }
    this.entryCount = entryCount;
    this.tableCount = tableCount;
    changeIndexes =
        LongStream.rangeClosed(1, changeCount)
            .map(change -> firstWriteIndex + change * interval)
            .map(index -> isNoOp(index) ? index + 1 : index)
            .toArray();
    List<TableDefinition> shapes =
        IntStream.range(0, SHAPE_COUNT).mapToObj(GeneratedLog::createShape).toList();
    for (int table = 0; table < tableCount; table++) {
      Version first =
          new Version(
              table,
              "ledger" + table,
              0,
              FIRST_CREATE_INDEX + table,
              shapes.get(table % SHAPE_COUNT));
      versionsByTable.add(new ArrayList<>(List.of(first)));
    }
    for (int change = 0; change < changeCount; change++) {
      List<Version> versions = versionsByTable.get(change % tableCount);
      versions.add(alter(versions.getLast(), changeIndexes[change]));
    }
  }

  /** Parses {@code ENTRY_COUNT,TABLE_COUNT,CHANGE_COUNT}. */
  static GeneratedLog parse(String sizes) {
    int[] counts = Arrays.stream(sizes.split(",", -1)).mapToInt(Integer::parseInt).toArray();
    return new GeneratedLog(counts[0], counts[1], counts[2]);
  }

  LogPosition getPosition(int shard, long index) {
    return new LogPosition(shard, getTerm(index), index);
  }

  long getTerm(long index) {
    return index == 0 ? 0 : 1 + (index - 1) * TERM_COUNT / entryCount;
  }

  Instant getTime(Instant start, long index) {
    return start.plusMillis(SPAN.toMillis() * index / entryCount);
  }

  /** Returns whether the entry at {@code index} is a term's first, which has no event. */
  boolean isNoOp(long index) {
    return getTerm(index) != getTerm(index - 1);
  }

  /**
   * Returns the version that the entry at {@code index} creates, if that is its own index, or else
   * writes to. Low table numbers are far busier.
   */
  Version getVersion(int shard, long index) {
    if (index < FIRST_CREATE_INDEX + tableCount) {
      return versionsByTable.get((int) (index - FIRST_CREATE_INDEX)).getFirst();
    }
    int change = Arrays.binarySearch(changeIndexes, index);
    if (change >= 0) {
      return versionsByTable.get(change % tableCount).get(change / tableCount + 1);
    }
    double uniform = (mix(index * 1021 + shard) >>> 10) / (double) (1L << 53);
    int table = Math.min(tableCount, (int) Math.pow(tableCount + 1, uniform)) - 1;
    return versionsByTable.get(table).get(Math.ceilDiv(-change - 1 - table, tableCount));
  }

  Version getPreviousVersion(Version version) {
    return versionsByTable.get(version.table()).get(version.number() - 1);
  }

  /** Returns which of its table's rows the entry at {@code index} writes. */
  static int getRowSlot(long index) {
    return (int) (mix(index) % ROWS_PER_TABLE);
  }

  /** Returns whether {@code column} was added after the row's write at {@code revision}. */
  boolean isNull(Version version, Column column, long revision) {
    int number = column.id() - TYPES.size();
    return number > 0 && versionsByTable.get(version.table()).get(number).index() > revision;
  }

  /** Returns whether {@code column} can differ between two revisions of one row. */
  boolean differs(Version version, Column column, long revision, long otherRevision) {
    return column.id() == REVISION_ID
        || column.id() == BALANCE_ID
        || isNull(version, column, revision) != isNull(version, column, otherRevision);
  }

  /** Returns an integer, an unscaled decimal, epoch microseconds, or the number in a text. */
  static long computeValue(Version version, Column column, long key, long revision) {
    if (column.id() <= REVISION_ID) {
      return column.id() == KEY_ID ? key : revision;
    }
    long hash = mix((key << 32) + ((long) version.table() << 12) + column.id());
    return switch (column.type().kind()) {
      case BIGINT -> hash % 1_000_000_000_000L + (column.id() == BALANCE_ID ? revision : 0);
      case DATETIME -> (1_700_000_000L + hash % 100_000_000) * Values.MICROS_PER_SECOND;
      case VARCHAR -> hash % 1_000_000_000;
      default -> hash % 1_000_000;
    };
  }

  /** Returns the row {@code key} as its write at {@code revision} left it. */
  byte[] encodeRow(Version version, long key, long revision) {
    ByteWriter row = new ByteWriter();
    for (Column column : version.definition().columns()) {
      long value = computeValue(version, column, key, revision);
      if (isNull(version, column, revision)) {
        RowCodec.writeNull(row);
      } else if (column.type().kind() == TypeKind.VARCHAR) {
        ByteWriter text = new ByteWriter(32);
        text.writeRaw(TEXT_PREFIX);
        TextWriter.writeLong(value, text);
        RowCodec.writeBytes(text.finish(), row);
      } else {
        RowCodec.writeLong(value, row);
      }
    }
    return row.finish();
  }

  private static TableDefinition createShape(int shape) {
    List<Column> columns = new ArrayList<>();
    columns.add(Column.of(KEY_ID, "id", ColumnType.BIGINT, false));
    columns.add(Column.of(REVISION_ID, "revision", ColumnType.BIGINT, false));
    for (int id = REVISION_ID + 1; id <= TYPES.size(); id++) {
      columns.add(Column.of(id, "c" + id + "_" + shape, TYPES.get(id - 1), true));
    }
    return TableDefinition.of(columns, List.of(IndexDefinition.primaryKey(KEY_ID)));
  }

  private static Version alter(Version before, long index) {
    List<Column> columns = new ArrayList<>(before.definition().columns());
    int id = before.definition().maxColumnId() + 1;
    columns.add(Column.of(id, "added_" + id, columns.remove(REVISION_ORDINAL + 1).type(), true));
    return new Version(
        before.table(),
        before.name(),
        before.number() + 1,
        index,
        before.definition().withColumns(columns));
  }

  /** The SplitMix64 finalizer, without the sign bit. */
  private static long mix(long value) {
    long hash = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    return (hash ^ hash >>> 31) >>> 1;
  }
}
