package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.ddl.syntax.ExpressionText;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import org.jspecify.annotations.Nullable;

/**
 * The SQL of a table's rows as they would be after a change from {@code source} to {@code target}.
 */
record RestoredRows(String table, TableDefinition source, TableDefinition target) {
  /** Returns a derived table, without an alias, that has the columns of {@link #target}. */
  String formatTable() {
    String sql =
        target.columns().stream()
            .filter(column -> findExpression(column) == null)
            .map(column -> ", " + formatValue(column) + " AS " + quoteIdentifier(column.name()))
            .collect(
                joining(
                    "", "(SELECT 0 AS `schemalog row`", " FROM " + quoteIdentifier(table) + ")"));
    // An expression can read the results of earlier ones.
    for (Column column : target.columns()) {
      String expression = findExpression(column);
      if (expression != null) {
        sql =
            "(SELECT r.*, %s AS %s FROM %s AS r)"
                .formatted(
                    column.type().family() == TypeKind.Family.STRING
                        ? "CONCAT" + expression
                        : expression,
                    quoteIdentifier(column.name()),
                    sql);
      }
    }
    return sql;
  }

  /** Returns the SQL from which the change computes {@code column} of the target, if it does. */
  @Nullable String findExpression(Column column) {
    Column old = source.findColumnById(column.id());
    String generation = column.generation();
    if (generation != null) {
      return old != null && generation.equals(old.generation()) && old.type().equals(column.type())
          ? null
          : StoredExpression.getGeneratedSql(generation);
    }
    return old == null && column.defaultValue() instanceof ColumnDefault.Expression(String sql)
        ? "(" + ExpressionText.toSql(sql) + ")"
        : null;
  }

  /** Returns whether values of the target's column are equal only if they are now. */
  boolean keepsValuesDistinct(int columnId) {
    Column old = source.findColumnById(columnId);
    Column column = requireNonNull(target.findColumnById(columnId));
    return old != null
        && findExpression(column) == null
        && formatValue(column).equals(quoteIdentifier(old.name()));
  }

  /** Returns whether the change converts or replaces a column that expression {@code sql} reads. */
  boolean convertsInput(String sql) {
    return StoredExpression.parse(sql).listColumns(target).stream()
        .anyMatch(column -> !keepsValuesDistinct(column.id()));
  }

  /** Returns {@code value} as a column of {@code type} rounds and compares it. */
  static String formatConversion(String value, ColumnType type) {
    return switch (type.family()) {
      case INTEGER, DECIMAL, YEAR -> "ROUND(%s + 0, %d)".formatted(value, type.scale());
      case FLOAT, DOUBLE ->
          "CAST(%s AS %s)"
              .formatted(
                  type.length() == 0 ? value : "ROUND(%s + 0, %d)".formatted(value, type.scale()),
                  type.kind());
      case DATE -> "CAST(%s AS DATE)".formatted(value);
      case TIME, DATETIME -> "CAST(%s AS %s(%d))".formatted(value, type.family(), type.scale());
      case STRING, ENUM, SET ->
          (type.kind() == TypeKind.CHAR ? "RTRIM" : "")
              + "("
              + formatText(value, requireNonNull(type.collation()))
              + ")";
      case BYTES ->
          type.kind() == TypeKind.BINARY
              ? "CAST(%s AS BINARY(%d))".formatted(value, type.length())
              : value;
      case BIT, JSON -> value;
    };
  }

  static String formatText(String value, Collation collation) {
    return "CONVERT(%s USING %s) COLLATE `%s`"
        .formatted(value, collation.charset(), collation.name());
  }

  static String formatString(String text) {
    return "_utf8mb4 " + ValueConditions.formatBytes(text.getBytes(UTF_8));
  }

  private String formatValue(Column column) {
    Column old = source.findColumnById(column.id());
    if (old == null) {
      return formatFillValue(column);
    }
    ColumnType from = old.type();
    ColumnType to = column.type();
    if (from.kind() == TypeKind.SPATIAL && to.family() != TypeKind.Family.BYTES) {
      // No function converts a geometry, and no such column accepts one.
      return "NULL";
    }
    boolean keepsValues =
        from.equals(to)
            || (ValueConditions.isExactNumber(from)
                && ValueConditions.isExactNumber(to)
                && from.scale() <= to.scale())
            || (to.kind() != TypeKind.CHAR
                && to.collation() != null
                && to.collation().equals(from.collation()));
    return keepsValues
        ? quoteIdentifier(old.name())
        : formatConversion(quoteIdentifier(old.name()), to);
  }

  private static String formatFillValue(Column column) {
    ColumnType type = column.type();
    if (column.autoIncrement()) {
      return "ROW_NUMBER() OVER ()";
    } else if (column.defaultValue() instanceof ColumnDefault.Literal(Object value, boolean _)) {
      return switch (type.family()) {
        case BYTES -> ValueConditions.formatBytes((byte[]) value);
        case BIT -> Long.toUnsignedString(((Number) value).longValue());
        default -> formatConversion(formatString(ValueText.format(value, type)), type);
      };
    } else if (column.defaultValue() instanceof ColumnDefault.CurrentTimestamp) {
      return "NOW()";
    } else if (column.nullable()) {
      return "NULL";
    }
    return switch (type.family()) {
      case STRING, SET, BYTES -> formatConversion("''", type);
      case ENUM -> formatConversion(formatString(type.labels().getFirst()), type);
      case JSON -> "CAST('null' AS JSON)";
      default -> "0";
    };
  }
}
