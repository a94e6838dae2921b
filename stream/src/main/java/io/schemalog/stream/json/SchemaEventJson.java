package io.schemalog.stream.json;

import static io.schemalog.stream.json.JsonText.quote;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.SchemaChanged;
import io.schemalog.stream.TableOperation;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a schema change as Debezium's schema change event, plus the previous definitions. */
final class SchemaEventJson {
  private SchemaEventJson() {}

  static String format(SchemaChanged change, String database) {
    return (change.isSnapshot() ? "{\"snapshot\":\"definition\"," : "{")
        + "\"ddl\":"
        + quote(change.isSnapshot() ? null : change.ddl())
        + ",\"databaseName\":"
        + quote(database)
        + ",\"tableChanges\":"
        + formatArray(change.operations().stream().map(table -> formatOperation(table, database)))
        + ",\"rollout\":"
        + quote(change.rolloutId())
        + ",\"changeId\":"
        + quote(change.isSnapshot() ? null : change.changeId())
        + ",\"source\":{\"db\":"
        + quote(database)
        + ",\"table\":"
        + quote(change.tables().stream().map(ChangedTable::name).collect(Collectors.joining(",")))
        + ",\"shard\":"
        + change.position().shard()
        + ",\"position\":\""
        + change.position()
        + (change.gtid() == null ? "" : "\",\"gtid\":\"" + change.gtid())
        + "\",\"ts_ms\":"
        + change.timestampMillis()
        + "}}";
  }

  private static String formatOperation(TableOperation table, String database) {
    String type = table.before() == null ? "CREATE" : table.after() == null ? "DROP" : "ALTER";
    return "{\"type\":\""
        + type
        + "\",\"id\":"
        + quote(formatId(database, table.name()))
        + ",\"name\":"
        + quote(table.name())
        + ",\"table\":"
        + formatDefinition(table.after(), column -> formatFillValue(column, table))
        + ",\"previousTable\":"
        + formatDefinition(table.before(), _ -> "")
        + ",\"rowSource\":"
        + quote(table.keepsRows() ? table.previousName() : null)
        + (table.findUnloggedCause() == null
            ? ""
            : ",\"unlogged\":" + quote(table.findUnloggedCause()))
        + (table.previouslySelected() ? "" : ",\"previouslySelected\":false")
        + "}";
  }

  private static String formatId(String database, String table) {
    return "\"" + database + "\".\"" + table.replace("\"", "\"\"") + "\"";
  }

  private static String formatDefinition(
      @Nullable TableDefinition definition, Function<Column, String> extraMembers) {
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
                .mapToObj(ordinal -> formatColumn(columns.get(ordinal), ordinal, extraMembers)))
        + "}";
  }

  private static String formatColumn(
      Column column, int ordinal, Function<Column, String> extraMembers) {
    ColumnAlias alias = column.alias();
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
        + ",\"charsetName\":"
        + quote(type.collation() == null ? null : type.collation().charset())
        + ",\"enumValues\":"
        + (type.labels().isEmpty()
            ? "[]"
            : formatArray(type.labels().stream().map(JsonText::quote)))
        + ",\"optional\":"
        + column.nullable()
        + ",\"autoIncremented\":"
        + column.autoIncrement()
        + ",\"defaultValueExpression\":"
        + formatDefault(column)
        + (column.generation() == null ? "" : ",\"generated\":true")
        + (alias == null ? "" : ",\"alias\":" + quote(alias.name()))
        + extraMembers.apply(column)
        + "}";
  }

  /** Returns a JSON string, also for a number, or {@code null}. */
  private static String formatDefault(Column column) {
    ColumnType type = column.type();
    return switch (column.defaultValue()) {
      case ColumnDefault.None _, ColumnDefault.Null _ -> "null";
      case ColumnDefault.CurrentTimestamp _ ->
          quote("CURRENT_TIMESTAMP" + (type.scale() == 0 ? "" : "(" + type.scale() + ")"));
      case ColumnDefault.Expression expression -> quote(expression.sql());
      case ColumnDefault.Literal literal -> {
        String json = JsonText.formatValue(literal.value(), type);
        yield json.startsWith("\"") ? json : quote(json);
      }
    };
  }

  /** Returns the member that a column has if it is added to existing rows, and else nothing. */
  private static String formatFillValue(Column column, TableOperation table) {
    TableDefinition before = table.before();
    if (!table.keepsRows() || before == null || before.findOrdinalById(column.id()) >= 0) {
      return "";
    }
    Object value =
        table.fillValues().stream()
            .filter(fill -> fill.columnId() == column.id())
            .map(FillValue::value)
            .findFirst()
            .orElse(null);
    return value == null && table.findUnloggedCause() != null
        ? ""
        : ",\"fillValue\":" + JsonText.formatValue(value, column.type());
  }

  private static String formatArray(Stream<String> elements) {
    return elements.collect(Collectors.joining(",", "[", "]"));
  }
}
