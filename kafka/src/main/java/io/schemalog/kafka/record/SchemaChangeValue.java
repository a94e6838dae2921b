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

  private SchemaChangeValue() {}

  static Struct create(ChangeEvent.SchemaChanged change, String database, Struct source) {
    return new Struct(SCHEMA)
        .put("source", source)
        .put("ts_ms", System.currentTimeMillis())
        .put("databaseName", database)
        .put("ddl", change.ddl())
        .put("rollout", change.rolloutId())
        .put(
            "tableChanges",
            change.operations().stream().map(table -> convertChange(table, database)).toList());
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
    List<String> keyNames =
        table.primaryKeyOrdinals().stream()
            .map(index -> table.columns().get(index).name())
            .toList();
    return new Struct(TABLE).put("primaryKeyColumnNames", keyNames).put("columns", columns);
  }
}
