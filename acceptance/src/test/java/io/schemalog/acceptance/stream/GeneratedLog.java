package io.schemalog.acceptance.stream;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SegmentLog;
import io.schemalog.stream.ChangeEvent;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A six-hour log, written straight to a shard's disks: table creations, then single-row writes with
 * schema changes and failovers spread evenly between them. Each change replaces a column by another
 * of the same type and moves the rest, so only the definition at a row's own position decodes it
 * correctly. Every value follows from the entry's index and the column's id, which {@link
 * #checkRow} verifies.
 *
 * <p>As a program: {@code GeneratedLog CLUSTER_DIRECTORY ENTRY_COUNT TABLE_COUNT CHANGE_COUNT}
 * fills every shard of a cluster that has never started.
 */
public record GeneratedLog(long entryCount, int tableCount, int changeCount) {
  static final int TERM_COUNT = 6;
  static final Duration SPAN = Duration.ofHours(6);

  private static final int MAX_ROWS_PER_TABLE = 20;
  private static final int SHAPE_COUNT = 300;
  private static final int KEY_ID = 1;
  private static final List<ColumnType> TYPES =
      List.of(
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
          ColumnType.varchar(64),
          ColumnType.of(TypeKind.DATETIME));

  public static void main(String[] arguments) {
    new GeneratedLog(
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]))
        .write(ClusterDirectory.open(Path.of(arguments[0])), Instant.now().minus(SPAN));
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

  static void checkRow(ChangeEvent.RowChanged event) {
    Map<String, Object> values = event.after().toMap();
    for (Column column : event.definition().columns()) {
      if (column.id() != KEY_ID
          && !computeValue(column, event.position().index()).equals(values.get(column.name()))) {
        throw new AssertionError("wrong " + column.name() + " in " + event);
      }
    }
  }

  void write(ClusterDirectory cluster, Instant start) {
    IntStream.range(0, cluster.config().shardCount())
        .parallel()
        .forEach(shard -> writeShard(cluster, shard, start));
  }

  private void writeShard(ClusterDirectory cluster, int shard, Instant start) {
    List<LocalDisk> disks =
        NodeName.serversOf(shard).stream()
            .map(server -> new LocalDisk(cluster.getDataDirectory(server)))
            .toList();
    ReplicationSettings settings =
        ReplicationSettings.withTimeouts(Duration.ofSeconds(1), Duration.ZERO);
    List<SegmentLog> logs =
        disks.stream().map(disk -> new SegmentLog(disk, settings, Runnable::run, _ -> {})).toList();
    Tables tables = new Tables(shard, cluster.config().shardCount());
    long changeInterval = (entryCount - tableCount - TERM_COUNT) / changeCount;
    long writeCount = 0;
    for (long index = 1; index <= entryCount; index++) {
      byte[] payload = new byte[0];
      if (!isNoOp(index)) {
        payload =
            LogRecord.CODEC.toBytes(
                tables.definitions.size() < tableCount
                    ? tables.create(index)
                    : ++writeCount % changeInterval == 0
                        ? tables.alter(index)
                        : tables.writeRow(index));
      }
      LogEntry entry =
          new LogEntry(getTerm(index), index, getTime(start, index).toEpochMilli(), payload);
      logs.forEach(log -> log.append(entry));
      if (index % 1000 == 0 || index == entryCount) {
        logs.forEach(SegmentLog::write);
      }
    }
    for (int member = 0; member < disks.size(); member++) {
      MemberFile file =
          new MemberFile(
              disks.get(member),
              ReplicaHost.computeLogId(cluster.config(), shard),
              member,
              Generations.INITIAL);
      file.saveTerm(TERM_COUNT);
      file.deleteCreationFlag();
      logs.get(member).close();
      disks.get(member).close();
    }
  }

  private static Object computeValue(Column column, long index) {
    long number = index * 100 + column.id();
    return switch (column.type().family()) {
      case DECIMAL -> BigDecimal.valueOf(number, 2);
      case STRING -> "kiwano-market-" + number;
      case DATETIME -> Values.fromEpochMicros((1_700_000_000L + number) * Values.MICROS_PER_SECOND);
      default -> Long.valueOf(number);
    };
  }

  /** One shard's tables while its log is generated. */
  private static final class Tables {
    private final Random random = new Random(1);
    private final List<TableDefinition> definitions = new ArrayList<>();
    private final Map<Integer, Long> versionIndexes = new HashMap<>();
    private final Map<Integer, Long> lastWriteIndexes = new HashMap<>();
    private final long[] keys;
    private int alterCount;

    Tables(int shard, int shardCount) {
      keys = ShardKeys.findKeys(shardCount, shard, MAX_ROWS_PER_TABLE);
    }

    LogRecord create(long index) {
      int table = definitions.size();
      List<Column> columns =
          new ArrayList<>(List.of(Column.of(KEY_ID, "id", ColumnType.BIGINT, false)));
      for (int id = KEY_ID + 1; id <= TYPES.size(); id++) {
        columns.add(
            Column.of(id, "column_" + id + "_" + table % SHAPE_COUNT, TYPES.get(id - 1), true));
      }
      definitions.add(TableDefinition.of(columns, List.of(IndexDefinition.primaryKey(KEY_ID))));
      versionIndexes.put(table, index);
      String ddl = "CREATE TABLE t" + table + " " + definitions.get(table);
      return createChange(
          index,
          ddl,
          new TableChange.Create("t" + table, TableChange.ABSENT, definitions.get(table)));
    }

    LogRecord alter(long index) {
      int table = alterCount++ % definitions.size();
      TableDefinition before = definitions.get(table);
      List<Column> columns = new ArrayList<>(before.columns());
      Column dropped = columns.remove(1);
      int id = before.maxColumnId() + 1;
      columns.add(Column.of(id, "added_" + id, dropped.type(), true));
      definitions.set(table, TableDefinition.of(columns, before.indexes()));
      String ddl =
          "ALTER TABLE t"
              + table
              + " DROP "
              + dropped.name()
              + ", ADD added_"
              + id
              + " "
              + dropped.type();
      return createChange(
          index,
          ddl,
          new TableChange.Alter(
              "t" + table,
              versionIndexes.put(table, index),
              "t" + table,
              definitions.get(table),
              List.of()));
    }

    /** Inserts a row, or updates it if it exists. Low table numbers are far busier. */
    LogRecord writeRow(long index) {
      int table = (int) Math.pow(definitions.size() + 1, random.nextDouble()) - 1;
      int slot = random.nextInt(keys.length);
      Long previousIndex = lastWriteIndexes.put(table * keys.length + slot, index);
      RowImages images =
          new RowImages(
              previousIndex == null ? null : encodeRow(table, slot, previousIndex),
              encodeRow(table, slot, index));
      return new LogRecord.Transaction(
          1,
          index,
          index,
          1,
          0,
          List.of(RowBatch.of("t" + table, versionIndexes.get(table), List.of(images))));
    }

    /** A column that was added after the write at {@code index} is NULL. */
    private byte[] encodeRow(int table, int slot, long index) {
      TableDefinition definition = definitions.get(table);
      boolean lacksLastColumn = index < versionIndexes.get(table);
      Object[] values =
          definition.columns().stream().map(column -> computeValue(column, index)).toArray();
      values[0] = keys[slot];
      if (lacksLastColumn) {
        values[values.length - 1] = null;
      }
      return RowCodec.encode(definition.columnTypes(), values);
    }

    private static LogRecord createChange(long index, String ddl, TableChange change) {
      return new LogRecord.SchemaChanged(
          new SchemaChange("r" + index + ".0", ddl, "r" + index, List.of(change)));
    }
  }
}
