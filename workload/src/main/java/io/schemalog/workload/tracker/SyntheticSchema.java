package io.schemalog.workload.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.SchemaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Deterministic tables of 15 columns, in a given number of distinct shapes, and changes to them.
 */
record SyntheticSchema(int tableCount, int shapeCount) {
  private static final int COLUMN_COUNT = 15;
  private static final List<String> NOUNS =
      List.of(
          "customer", "seller", "invoice", "payment", "shipment", "listing", "refund", "address");
  private static final List<String> ATTRIBUTES =
      List.of("id", "status", "amount", "created_at", "reference", "currency", "note");
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.BIGINT,
          ColumnType.INT,
          ColumnType.decimal(18, 2),
          ColumnType.of(TypeKind.DATETIME, 0, 6),
          ColumnType.varchar(64),
          ColumnType.varchar(255),
          ColumnType.of(TypeKind.TEXT));

  static String getTableName(int table) {
    return NOUNS.get(table % NOUNS.size()) + "_records_" + table;
  }

  /** Returns a history in which every table has just been created. */
  SchemaHistory createHistory() {
    List<TableDefinition> shapes =
        IntStream.range(0, shapeCount).mapToObj(SyntheticSchema::createShape).toList();
    SchemaHistory history = SchemaHistory.empty(0);
    for (int table = 0; table < tableCount; table++) {
      TableDefinition shape = shapes.get(table % shapeCount);
      String name = getTableName(table);
      history =
          history.apply(
              createChange(
                  "CREATE TABLE " + name + " " + shape,
                  new TableChange.Create(name, TableChange.ABSENT, shape)),
              new LogPosition(0, 1, table + 1L));
    }
    return history;
  }

  /** Returns the change that gives the table the columns of {@code base} and one more. */
  static SchemaChange createAddColumn(
      SchemaHistory history, String name, TableDefinition base, String columnName) {
    TableVersion version = requireNonNull(history.findCurrent(name));
    List<Column> columns = new ArrayList<>(base.columns());
    columns.add(Column.of(version.nextColumnId(), columnName, ColumnType.varchar(64), true));
    return createChange(
        "ALTER TABLE " + name + " ADD COLUMN " + columnName + " VARCHAR(64)",
        new TableChange.Alter(
            name,
            version.index(),
            name,
            TableDefinition.of(columns, version.definition().indexes()),
            List.of()));
  }

  /** Adds a column to {@code changedTableCount} tables from {@code firstTable}, one change each. */
  static SchemaHistory addColumns(
      SchemaHistory history, int shard, int firstTable, int changedTableCount, String columnName) {
    for (int table = firstTable; table < firstTable + changedTableCount; table++) {
      String name = getTableName(table);
      // Rows lie between the changes, so no two shards agree on an index.
      history =
          history.apply(
              createAddColumn(
                  history, name, requireNonNull(history.catalog().find(name)), columnName),
              new LogPosition(shard, 1, history.knownIndex() + 1000 + shard));
    }
    return history;
  }

  private static SchemaChange createChange(String ddl, TableChange table) {
    return new SchemaChange(
        Fingerprint.digest(ddl.getBytes(UTF_8)).toString(), ddl, "r1", List.of(table));
  }

  private static TableDefinition createShape(int shape) {
    SplittableRandom random = new SplittableRandom(shape);
    List<Column> columns = new ArrayList<>(List.of(Column.of(1, "id", ColumnType.BIGINT, false)));
    while (columns.size() < COLUMN_COUNT) {
      String name =
          NOUNS.get(random.nextInt(NOUNS.size()))
              + "_"
              + ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()))
              + "_"
              + columns.size();
      columns.add(
          Column.of(
              columns.size() + 1,
              name,
              TYPES.get(random.nextInt(TYPES.size())),
              random.nextBoolean()));
    }
    return TableDefinition.of(
        columns,
        List.of(
            IndexDefinition.primaryKey(1),
            IndexDefinition.of("by_" + columns.get(1).name(), IndexDefinition.Kind.NON_UNIQUE, 2)));
  }
}
