package io.schemalog.acceptance.stream;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.replication.LogEntry;
import io.schemalog.stream.ChangeEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A committed log that a test writes directly, with the events that it must yield. Every table has
 * only INT columns, so a row decoded with a wrong definition still decodes, to wrong values.
 */
final class ScriptedShard {
  /** The state after one entry; element 0 is the empty log. */
  record Step(
      LogEntry entry,
      SchemaHistory history,
      Map<String, List<Long>> keysByTable,
      List<String> events) {}

  static final long START_MILLIS = 1_700_000_000_000L;

  private final int shard;
  private final List<Step> steps = new ArrayList<>();
  private long term = 1;
  private long nextKey = 1;
  private long lastTimestampMillis = START_MILLIS;

  ScriptedShard(int shard) {
    this.shard = shard;
    steps.add(
        new Step(
            new LogEntry(0, 0, 0, new byte[0]), SchemaHistory.empty(shard), Map.of(), List.of()));
  }

  /** Describes an event in the form of {@link #getEvents}. */
  static String describe(ChangeEvent event) {
    return switch (event) {
      case ChangeEvent.RowChanged row ->
          describeRow(row.position(), row.rowNumber(), row.table(), row.after().toMap());
      case ChangeEvent.SchemaChanged change -> change.position() + " " + change.ddl();
      default -> event.toString();
    };
  }

  private static String describeRow(
      LogPosition position, long rowNumber, String table, Map<String, Object> values) {
    return position + "/" + rowNumber + " " + table + " " + values;
  }

  static Map<String, Object> computeValues(TableDefinition definition, long key) {
    Map<String, Object> values = new LinkedHashMap<>();
    definition
        .columns()
        .forEach(
            column -> values.put(column.name(), column.id() == 1 ? key : key * 1000 + column.id()));
    return values;
  }

  static byte[] encodeRow(TableDefinition definition, long key) {
    return RowCodec.encode(
        definition.columnTypes(), computeValues(definition, key).values().toArray());
  }

  long getLastIndex() {
    return steps.size() - 1L;
  }

  Step getStep(long index) {
    return steps.get((int) index);
  }

  LogPosition getPosition(long index) {
    return new LogPosition(shard, getStep(index).entry().term(), index);
  }

  List<String> getEvents(long afterIndex) {
    return steps.stream().skip(afterIndex + 1).flatMap(step -> step.events().stream()).toList();
  }

  void appendRandom(Random random) {
    List<String> tables = List.copyOf(steps.getLast().keysByTable().keySet());
    int choice = tables.size() < 2 ? 0 : random.nextInt(12);
    Supplier<String> table = () -> tables.get(random.nextInt(tables.size()));
    switch (choice) {
      case 0 -> createTable("t" + random.nextInt(4));
      case 1, 2 -> alterTable(table.get(), random, null);
      case 3 -> swapTables(tables.getFirst(), tables.getLast());
      case 4 -> dropTable(table.get());
      case 5 -> startTerm();
      default ->
          insertRows(Stream.generate(table).limit(random.nextInt(1, 4)).toArray(String[]::new));
    }
  }

  /** Makes the next entry {@code duration} later. Entries are otherwise 10 ms apart. */
  void advanceClock(Duration duration) {
    lastTimestampMillis += duration.toMillis();
  }

  /** Returns a time after the last entry and before the next. */
  Instant getTime() {
    return Instant.ofEpochMilli(lastTimestampMillis + 9);
  }

  void startTerm() {
    term++;
    append(new byte[0], steps.getLast().history(), steps.getLast().keysByTable(), List.of());
  }

  /** Creates {@code table}, or replaces it if it exists. */
  void createTable(String table) {
    List<Column> columns = List.of(createColumn(1), createColumn(2), createColumn(3));
    TableVersion current = findVersion(table);
    Map<String, List<Long>> keys = new TreeMap<>(steps.getLast().keysByTable());
    keys.put(table, List.of());
    applyChange(
        "CREATE " + table,
        null,
        keys,
        new TableChange.Create(
            table,
            current == null ? TableChange.ABSENT : current.index(),
            createDefinition(columns)));
  }

  /** Replaces one column by a new one of the same type, and shuffles all columns. */
  void alterTable(String table, Random random, String rolloutId) {
    TableVersion current = findVersion(table);
    List<Column> columns = new ArrayList<>(current.definition().columns());
    columns.remove(columns.stream().filter(column -> column.id() != 1).findFirst().orElseThrow());
    columns.add(createColumn(current.nextColumnId()));
    Collections.shuffle(columns, random);
    applyChange(
        "ALTER " + table,
        rolloutId,
        steps.getLast().keysByTable(),
        new TableChange.Alter(table, current.index(), table, createDefinition(columns), List.of()));
  }

  void insertRows(String... tables) {
    Map<String, List<Long>> keys = new TreeMap<>(steps.getLast().keysByTable());
    List<RowBatch> batches = new ArrayList<>();
    List<String> events = new ArrayList<>();
    for (String table : tables) {
      TableVersion version = findVersion(table);
      long key = nextKey++;
      batches.add(
          RowBatch.of(
              table,
              version.index(),
              List.of(new RowImages(null, encodeRow(version.definition(), key)))));
      events.add(
          describeRow(
              getNextPosition(), events.size(), table, computeValues(version.definition(), key)));
      keys.put(table, Stream.concat(keys.get(table).stream(), Stream.of(key)).toList());
    }
    append(
        LogRecord.CODEC.toBytes(new LogRecord.Transaction(1, nextKey, nextKey, 1, 0, batches)),
        steps.getLast().history(),
        keys,
        events);
  }

  private void swapTables(String first, String second) {
    Map<String, List<Long>> keys = new TreeMap<>(steps.getLast().keysByTable());
    keys.put(first, keys.put(second, keys.get(first)));
    applyChange("SWAP", null, keys, createRename(first, second), createRename(second, first));
  }

  private TableChange createRename(String source, String target) {
    return new TableChange.Alter(
        target, findVersion(target).index(), source, findVersion(source).definition(), List.of());
  }

  private void dropTable(String table) {
    Map<String, List<Long>> keys = new TreeMap<>(steps.getLast().keysByTable());
    keys.remove(table);
    applyChange(
        "DROP " + table, null, keys, new TableChange.Drop(table, findVersion(table).index()));
  }

  private void applyChange(
      String ddl, String rolloutId, Map<String, List<Long>> keys, TableChange... tables) {
    LogPosition position = getNextPosition();
    SchemaChange change =
        new SchemaChange(
            rolloutId == null ? position.toString() : rolloutId + ".0",
            ddl,
            rolloutId,
            List.of(tables));
    append(
        LogRecord.CODEC.toBytes(new LogRecord.SchemaChanged(change)),
        steps.getLast().history().apply(change, position),
        keys,
        List.of(position + " " + ddl));
  }

  private void append(
      byte[] payload, SchemaHistory history, Map<String, List<Long>> keys, List<String> events) {
    long index = steps.size();
    lastTimestampMillis += 10;
    steps.add(
        new Step(new LogEntry(term, index, lastTimestampMillis, payload), history, keys, events));
  }

  private LogPosition getNextPosition() {
    return new LogPosition(shard, term, steps.size());
  }

  private TableVersion findVersion(String table) {
    return steps.getLast().history().findCurrent(table);
  }

  private static Column createColumn(int id) {
    return Column.of(id, id == 1 ? "id" : "c" + id, ColumnType.INT, id != 1);
  }

  private static TableDefinition createDefinition(List<Column> columns) {
    return TableDefinition.of(columns, List.of(IndexDefinition.primaryKey(1)));
  }
}
