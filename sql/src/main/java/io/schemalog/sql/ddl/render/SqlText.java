package io.schemalog.sql.ddl.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.ddl.syntax.ExpressionText;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The SQL of names, literals, columns and indexes, as {@code SHOW CREATE TABLE} spells them. */
public final class SqlText {
  private SqlText() {}

  public static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Returns whether a literal default of {@code type} must be written as an expression. */
  public static boolean requiresParentheses(ColumnType type) {
    return type.kind().isLargeObject() || type.kind() == TypeKind.JSON;
  }

  public static String quoteString(String text) {
    return "'"
        + text.replace("\\", "\\\\")
            .replace("'", "''")
            .replace("\0", "\\0")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
        + "'";
  }

  /** The column's definition after its name, in a table whose default is {@code tableCollation}. */
  public static String formatColumnAttributes(Column column, Collation tableCollation) {
    ColumnType type = column.type();
    StringBuilder text = new StringBuilder(type.toSql());
    Collation collation = type.collation();
    if (collation != null && !collation.equals(tableCollation)) {
      text.append(" CHARACTER SET ").append(collation.charset());
      text.append(" COLLATE ").append(collation.name());
    }
    if (column.generation() != null) {
      text.append(' ').append(column.generation());
    }
    if (!column.nullable()) {
      text.append(" NOT NULL");
    } else if (type.kind() == TypeKind.TIMESTAMP) {
      text.append(" NULL");
    }
    if (type.kind() == TypeKind.SPATIAL && type.length() > 0) {
      text.append(" SRID ").append(type.length() - 1);
    }
    text.append(column.generation() == null ? formatDefaultClause(column) : "");
    if (column.onUpdateCurrentTimestamp()) {
      text.append(" ON UPDATE ").append(formatCurrentTimestamp(type));
    }
    if (column.autoIncrement()) {
      text.append(" AUTO_INCREMENT");
    }
    return text
        + (column.invisible() ? " INVISIBLE" : "")
        + formatComment(" COMMENT ", column.comment());
  }

  static String formatColumn(Column column, Collation tableCollation) {
    return quoteIdentifier(column.name()) + " " + formatColumnAttributes(column, tableCollation);
  }

  static String formatIndex(IndexDefinition index, TableDefinition table) {
    String name = quoteIdentifier(index.name());
    String head =
        switch (index.kind()) {
          case PRIMARY -> "PRIMARY KEY";
          case NON_UNIQUE -> "KEY " + name;
          case UNIQUE, FULLTEXT, SPATIAL -> index.kind() + " KEY " + name;
        };
    return index.parts().stream()
            .map(part -> formatKeyPart(part, table))
            .collect(Collectors.joining(",", head + " (", ")"))
        + (index.parser().isEmpty() ? "" : " WITH PARSER " + quoteIdentifier(index.parser()))
        + formatComment(" COMMENT ", index.comment())
        + (index.visible() ? "" : " INVISIBLE");
  }

  /** The indexes, foreign keys and checks of {@code table}. */
  static Stream<String> formatKeys(TableDefinition table) {
    return Stream.concat(
        table.indexes().stream().map(index -> formatIndex(index, table)),
        table.constraints().stream()
            .filter(constraint -> constraint.kind() != Constraint.Kind.ENGINE)
            .map(constraint ->
                "CONSTRAINT " + quoteIdentifier(constraint.name()) + " " + constraint.sql()));
  }

  public static String formatEngine(TableDefinition table) {
    return table.constraints().stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.ENGINE)
        .map(Constraint::sql)
        .findFirst()
        .orElse("ENGINE=InnoDB");
  }

  static String formatTableCollation(Collation collation) {
    return "DEFAULT CHARSET=" + collation.charset() + " COLLATE=" + collation.name();
  }

  static String formatComment(String keyword, String comment) {
    return comment.isEmpty() ? "" : keyword + quoteString(comment);
  }

  static String formatCurrentTimestamp(ColumnType type) {
    return "CURRENT_TIMESTAMP" + (type.scale() == 0 ? "" : "(" + type.scale() + ")");
  }

  static String formatBits(Object value) {
    return "b'" + Long.toBinaryString(((Number) value).longValue()) + "'";
  }

  static String formatHex(byte[] bytes) {
    return "0x" + HexFormat.of().withUpperCase().formatHex(bytes);
  }

  private static String formatDefaultClause(Column column) {
    ColumnType type = column.type();
    return switch (column.defaultValue()) {
      case ColumnDefault.None _ -> "";
      case ColumnDefault.Null _ ->
          type.kind().isLargeObject() || column.autoIncrement() ? "" : " DEFAULT NULL";
      case ColumnDefault.CurrentTimestamp _ -> " DEFAULT " + formatCurrentTimestamp(type);
      case ColumnDefault.Expression expression ->
          " DEFAULT (" + ExpressionText.toSql(expression.sql()) + ")";
      case ColumnDefault.Literal literal ->
          literal.isParenthesized() || requiresParentheses(type)
              ? " DEFAULT (" + formatLiteral(literal.value(), type) + ")"
              : " DEFAULT " + formatLiteral(literal.value(), type);
    };
  }

  private static String formatLiteral(Object value, ColumnType type) {
    if (type.kind() == TypeKind.BIT) {
      return formatBits(value);
    }
    String text = ValueText.format(value, type);
    return value instanceof byte[] bytes && !Arrays.equals(bytes, text.getBytes(UTF_8))
        ? formatHex(bytes)
        : quoteString(text);
  }

  private static String formatKeyPart(KeyPart part, TableDefinition table) {
    Column column = table.findColumnById(part.columnId());
    return (column == null ? "(" + part.expression() + ")" : quoteIdentifier(column.name()))
        + (part.prefixLength() == 0 ? "" : "(" + part.prefixLength() + ")")
        + (part.descending() ? " DESC" : "");
  }

  /** Returns a condition for a zero or invalid date, which only a lenient session can store. */
  public static String formatInvalidDate(String value) {
    return "%s IS NOT NULL AND NOT IFNULL(DAY(%1$s) BETWEEN 1 AND DAY(LAST_DAY(%1$s)), FALSE)"
        .formatted(value);
  }
}
