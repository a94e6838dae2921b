package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.TableOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** The value of a record in the schema change topic. */
final class SchemaChangeValue {
  private static final Schema COLUMN =
      SchemaBuilder.struct()
          .name("io.debezium.connector.schema.Column")
          .field("name", Schema.STRING_SCHEMA)
          .field("typeName", Schema.STRING_SCHEMA)
          .field("typeExpression", Schema.STRING_SCHEMA)
          .field("position", Schema.INT32_SCHEMA)
          .field("optional", Schema.BOOLEAN_SCHEMA)
          .field("autoIncremented", Schema.BOOLEAN_SCHEMA)
          .build();
  private static final Schema TABLE =
      SchemaBuilder.struct()
          .name("io.debezium.connector.schema.Table")
          .optional()
          .field("primaryKeyColumnNames", SchemaBuilder.array(Schema.STRING_SCHEMA).build())
          .field("columns", SchemaBuilder.array(COLUMN).build())
          .build();
  private static final Schema CHANGE =
      SchemaBuilder.struct()
          .name("io.debezium.connector.schema.Change")
          .field("type", Schema.STRING_SCHEMA)
          .field("id", Schema.STRING_SCHEMA)
          .field("table", TABLE)
          .build();
  static final Schema SCHEMA =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.SchemaChangeValue")
          .field("source", RecordFactory.SOURCE)
          .field("ts_ms", Schema.INT64_SCHEMA)
          .field("databaseName", Schema.STRING_SCHEMA)
          .field("ddl", Schema.STRING_SCHEMA)
          .field("rollout", Schema.OPTIONAL_STRING_SCHEMA)
          .field("tableChanges", SchemaBuilder.array(CHANGE).build())
          .build();

  /** Kafka's default limit is 1 MiB, and a converter adds the schema. */
  private static final long MAX_VALUE_BYTES = 1_000_000;

  /** JSON can escape a character as six bytes. */
  private static final int MAX_DDL_PIECE_LENGTH = 150_000;

  /** Covers the JSON field names and punctuation of a column, or of a table with its database. */
  private static final int COLUMN_OVERHEAD_BYTES = 120;

  private static final int TABLE_OVERHEAD_BYTES = 300;

  /** What one record holds of a statement. */
  record Part(String ddl, List<TableOperation> operations) {}

  private SchemaChangeValue() {}

  /** Returns the parts, whose texts and tables in order are those of {@code change}. */
  static List<Part> splitChange(ChangeEvent.SchemaChanged change) {
    List<Part> parts = new ArrayList<>();
    String ddl = change.ddl();
    int start = 0;
    long byteCount = measureText(ddl);
    while (byteCount > MAX_VALUE_BYTES) {
      int end = ddl.offsetByCodePoints(start + MAX_DDL_PIECE_LENGTH, 1);
      parts.add(new Part(ddl.substring(start, end), List.of()));
      byteCount -= measureText(parts.getLast().ddl());
      start = end;
    }
    parts.add(new Part(ddl.substring(start), new ArrayList<>()));
    for (TableOperation table : change.operations()) {
      long tableBytes = measureTable(table);
      if (byteCount + tableBytes > MAX_VALUE_BYTES) {
        parts.add(new Part("", new ArrayList<>()));
        byteCount = 0;
      }
      parts.getLast().operations().add(table);
      byteCount += tableBytes;
    }
    return parts;
  }

  private static long measureTable(TableOperation table) {
    long byteCount = TABLE_OVERHEAD_BYTES + 2 * measureText(quoteName(table.name()));
    TableDefinition after = table.after();
    for (Column column : after == null ? List.<Column>of() : after.columns()) {
      byteCount += COLUMN_OVERHEAD_BYTES + measureText(column.name() + column.type().toSql());
    }
    return byteCount + (after == null ? 0 : measureText(listKeyNames(after).toString()));
  }

  /** Returns an upper bound of the size of {@code text} in JSON. */
  private static long measureText(String text) {
    return text.chars()
        .mapToLong(unit ->
            unit < ' ' || Character.isSurrogate((char) unit)
                ? 6
                : unit > '~' ? 3 : unit == '"' || unit == '\\' ? 2 : 1)
        .sum();
  }

  static Struct create(Part part, @Nullable String rolloutId, String database, Struct source) {
    return new Struct(SCHEMA)
        .put("source", source)
        .put("ts_ms", System.currentTimeMillis())
        .put("databaseName", database)
        .put("ddl", part.ddl())
        .put("rollout", rolloutId)
        .put(
            "tableChanges",
            part.operations().stream().map(table -> convertChange(table, database)).toList());
  }

  private static Struct convertChange(TableOperation table, String database) {
    TableDefinition after = table.after();
    return new Struct(CHANGE)
        .put("type", after == null ? "DROP" : table.before() == null ? "CREATE" : "ALTER")
        .put("id", quoteName(database) + "." + quoteName(table.name()))
        .put("table", after == null ? null : convertTable(after));
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static Struct convertTable(TableDefinition table) {
    List<Struct> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      String expression = column.type().toSql();
      String typeName = expression.replaceFirst("(?s)\\(.*\\)", "").toUpperCase(Locale.ROOT);
      columns.add(
          new Struct(COLUMN)
              .put("name", column.name())
              .put("typeName", typeName)
              .put("typeExpression", expression)
              .put("position", columns.size() + 1)
              .put("optional", column.nullable())
              .put("autoIncremented", column.autoIncrement()));
    }
    return new Struct(TABLE)
        .put("primaryKeyColumnNames", listKeyNames(table))
        .put("columns", columns);
  }

  private static List<String> listKeyNames(TableDefinition table) {
    return table.primaryKeyOrdinals().stream()
        .map(index -> table.columns().get(index).name())
        .toList();
  }
}
