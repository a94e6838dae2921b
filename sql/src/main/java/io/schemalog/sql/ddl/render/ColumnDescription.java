package io.schemalog.sql.ddl.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.ddl.syntax.ExpressionText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code SHOW FULL COLUMNS}, in the words of {@code information_schema.columns}.
 *
 * @param nullable {@code YES} or {@code NO}
 * @param key {@code PRI}, {@code UNI}, {@code MUL} or empty
 */
public record ColumnDescription(
    String field,
    String type,
    @Nullable String collation,
    String nullable,
    String key,
    @Nullable String defaultValue,
    String extra,
    String comment) {

  public static List<ColumnDescription> describeColumns(TableDefinition definition) {
    return definition.columns().stream().map(column -> describeColumn(column, definition)).toList();
  }

  public static ColumnDescription describeColumn(Column column, TableDefinition definition) {
    Collation collation = column.type().collation();
    return new ColumnDescription(
        column.name(),
        column.type().toSql(),
        collation == null || collation.equals(Collation.BINARY) ? null : collation.name(),
        column.nullable() ? "YES" : "NO",
        describeKey(column, definition),
        describeDefault(column),
        describeExtra(column),
        column.comment());
  }

  private static String describeKey(Column column, TableDefinition definition) {
    if (definition.primaryKeyOrdinals().contains(definition.findOrdinalById(column.id()))) {
      return "PRI";
    }
    for (IndexDefinition index : definition.indexes()) {
      if (index.parts().getFirst().columnId() == column.id()) {
        return index.isUnique() && index.parts().size() == 1 ? "UNI" : "MUL";
      }
    }
    return "";
  }

  private static @Nullable String describeDefault(Column column) {
    ColumnType type = column.type();
    return switch (column.defaultValue()) {
      case ColumnDefault.None _, ColumnDefault.Null _ -> null;
      case ColumnDefault.CurrentTimestamp _ -> SqlText.formatCurrentTimestamp(type);
      case ColumnDefault.Expression expression -> expression.sql();
      case ColumnDefault.Literal literal when isGenerated(column) ->
          describeAsExpression(literal.value(), type);
      case ColumnDefault.Literal(byte[] bytes, _) -> describeBytes(bytes);
      case ColumnDefault.Literal(Object value, _) when Collation.BINARY.equals(type.collation()) ->
          describeBytes(ValueText.format(value, type).getBytes(UTF_8));
      case ColumnDefault.Literal(Object value, _) ->
          type.kind() == TypeKind.BIT ? SqlText.formatBits(value) : ValueText.format(value, type);
    };
  }

  private static boolean isGenerated(Column column) {
    return switch (column.defaultValue()) {
      case ColumnDefault.None _, ColumnDefault.Null _ -> false;
      case ColumnDefault.CurrentTimestamp _, ColumnDefault.Expression _ -> true;
      case ColumnDefault.Literal literal ->
          literal.isParenthesized() || SqlText.requiresParentheses(column.type());
    };
  }

  private static String describeAsExpression(Object value, ColumnType type) {
    if (value instanceof byte[] bytes) {
      return bytes.length == 0 ? ExpressionText.formatString("") : SqlText.formatHex(bytes);
    }
    String text =
        type.kind() == TypeKind.BIT ? SqlText.formatBits(value) : ValueText.format(value, type);
    return switch (type.family()) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR ->
          text.startsWith("-") ? "-(" + text.substring(1) + ")" : text;
      default -> ExpressionText.formatString(text);
    };
  }

  /** MySQL shows a binary default only up to its first zero byte. */
  private static String describeBytes(byte[] bytes) {
    int length = 0;
    while (length < bytes.length && bytes[length] != 0) {
      length++;
    }
    return bytes.length == 0 ? "" : SqlText.formatHex(Arrays.copyOf(bytes, length));
  }

  private static String describeExtra(Column column) {
    List<String> words = new ArrayList<>();
    if (column.autoIncrement()) {
      words.add("auto_increment");
    }
    if (isGenerated(column)) {
      words.add("DEFAULT_GENERATED");
    }
    if (column.onUpdateCurrentTimestamp()) {
      words.add("on update " + SqlText.formatCurrentTimestamp(column.type()));
    }
    String generation = column.generation();
    if (generation != null) {
      words.add(generation.substring(generation.lastIndexOf(' ') + 1) + " GENERATED");
    }
    if (column.invisible()) {
      words.add("INVISIBLE");
    }
    return String.join(" ", words);
  }
}
