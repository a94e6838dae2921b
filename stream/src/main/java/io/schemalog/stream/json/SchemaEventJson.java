package io.schemalog.stream.json;

import static io.schemalog.stream.json.JsonText.quote;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.SchemaChanged;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a schema change as Debezium's schema change event, plus the previous definitions. */
final class SchemaEventJson {
  private SchemaEventJson() {}

  static String format(SchemaChanged change) {
    return "{\"ddl\":"
        + quote(change.ddl())
        + ",\"databaseName\":"
        + quote(ClusterDirectory.DATABASE)
        + ",\"tableChanges\":"
        + formatArray(change.tables().stream().map(SchemaEventJson::formatChange))
        + ",\"rollout\":"
        + quote(change.rolloutId())
        + ",\"changeId\":"
        + quote(change.changeId())
        + ",\"source\":{\"db\":"
        + quote(ClusterDirectory.DATABASE)
        + ",\"table\":"
        + quote(change.tables().stream().map(ChangedTable::name).collect(Collectors.joining(",")))
        + ",\"shard\":"
        + change.position().shard()
        + ",\"position\":\""
        + change.position()
        + "\",\"ts_ms\":"
        + change.timestampMillis()
        + "}}";
  }

  private static String formatChange(ChangedTable table) {
    String type = table.before() == null ? "CREATE" : table.after() == null ? "DROP" : "ALTER";
    return "{\"type\":\""
        + type
        + "\",\"id\":"
        + quote("\"" + ClusterDirectory.DATABASE + "\".\"" + table.name() + "\"")
        + ",\"table\":"
        + formatDefinition(table.after())
        + ",\"previousTable\":"
        + formatDefinition(table.before())
        + ",\"rowSource\":"
        + quote(table.rowSource())
        + "}";
  }

  private static String formatDefinition(@Nullable TableDefinition definition) {
    if (definition == null) {
      return "null";
    }
    List<Column> columns = definition.columns();
    return "{\"fingerprint\":\""
        + definition.fingerprint()
        + "\",\"primaryKeyColumnNames\":"
        + formatArray(
            definition.primaryKeyOrdinals().stream()
                .map(ordinal -> quote(columns.get(ordinal).name())))
        + ",\"columns\":"
        + formatArray(
            IntStream.range(0, columns.size())
                .mapToObj(ordinal -> formatColumn(columns.get(ordinal), ordinal)))
        + "}";
  }

  private static String formatColumn(Column column, int ordinal) {
    ColumnType type = column.type();
    return "{\"name\":"
        + quote(column.name())
        + ",\"id\":"
        + column.id()
        + ",\"position\":"
        + (ordinal + 1)
        + ",\"typeName\":\""
        + type.kind()
        + (type.unsigned() ? " UNSIGNED" : "")
        + "\",\"typeExpression\":"
        + quote(type.toSql())
        + ",\"optional\":"
        + column.nullable()
        + ",\"autoIncremented\":"
        + column.autoIncrement()
        + "}";
  }

  private static String formatArray(Stream<String> elements) {
    return elements.collect(Collectors.joining(",", "[", "]"));
  }
}
