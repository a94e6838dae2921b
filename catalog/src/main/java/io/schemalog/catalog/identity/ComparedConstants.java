package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.catalog.value.ZeroDates;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * MySQL converts a literal that a stored expression compares with a temporal or BIGINT column to
 * that column's type, and keeps the result: {@code t > 0} becomes {@code t > '00:00:00'}, or in
 * later releases {@code t > TIME'00:00:00'}. The history has either spelling, since a check is
 * converted only by the table's next ALTER.
 */
public final class ComparedConstants {
  private static final String NUMBER = "\\d{1,30}+(?:\\.\\d{0,30}+)?(?:[eE][+-]?\\d\\d?)?";
  private static final Pattern LITERAL =
      Pattern.compile(
          "(?:-\\(%s\\)|-?%1$s|(?:_(?:utf8\\w*|latin1|ascii)|\\b(?i:time))?'[-+:. \\dT]{1,40}')"
              .formatted(NUMBER));
  private static final Pattern IDENTIFIER = Pattern.compile("(?:`[^`]*+`)++");

  /** Also matches every other string and identifier, so that nothing inside them is matched. */
  private static final Pattern COMPARISON =
      Pattern.compile(
          """
          (?<=[(,]| and | or |when |then |else )(?:%2$s %3$s (?<right>%1$s)|(?<left>%1$s) \
          (?:%3$s %2$s|(?:not )?between %2$s and %2$s|(?<list>(?:not )?in \\(%2$s(?:,%2$s)*+\\))))\
          (?=[),]| and | or | when | then | else | end)|%1$s|'(?:[^'\\\\]++|\\\\.)*+'\
          """
              .formatted(IDENTIFIER, LITERAL, "(?:<=>|[<>!]?=|<>?|>)"));

  /** Has a {@code text} with the same bytes in utf8mb4, or matches another string or identifier. */
  private static final Pattern ASCII_LITERAL =
      Pattern.compile(
          "\\b_(?!binary|ucs2|utf16|utf32|swe7)\\w++(?<text>'[ -~&&[^'\\\\]]*+')|'(?:[^'\\\\]++|\\\\.)*+'|"
              + IDENTIFIER);

  private static final Pattern OPERAND = Pattern.compile(IDENTIFIER + "|" + LITERAL);
  private static final ColumnType EXACT_DATETIME = ColumnType.of(TypeKind.DATETIME, 0, 6);

  private ComparedConstants() {}

  /** Returns {@code table} with one spelling for all such literals that have the same value. */
  public static TableDefinition normalizeSpellings(TableDefinition table) {
    return mapExpressions(table, sql -> normalizeSql(sql, table));
  }

  /** Returns {@code target} with the spelling that {@code source} has for an equal expression. */
  public static TableDefinition copySpellings(TableDefinition source, TableDefinition target) {
    Map<String, String> spellings = new HashMap<>();
    Set<String> sourceSql = new HashSet<>();
    var _ =
        mapExpressions(
            source,
            sql -> {
              sourceSql.add(sql);
              return spellings.computeIfAbsent(normalizeSql(sql, source), _ -> sql);
            });
    return mapExpressions(
        target,
        sql -> {
          String normalized = normalizeSql(sql, target);
          String spelling = sourceSql.contains(sql) ? sql : spellings.getOrDefault(normalized, sql);
          return normalizeSql(spelling, target).equals(normalized) ? spelling : sql;
        });
  }

  /**
   * Returns {@code source} with MySQL's own literals for each column that has another kind of type
   * in {@code target}, where the two spellings no longer mean the same.
   */
  public static TableDefinition convertBeforeTypeChange(
      TableDefinition source, TableDefinition target) {
    BiFunction<Column, Object, @Nullable String> converter =
        (column, value) -> {
          Column successor = target.findColumnById(column.id());
          Family family = getComparedFamily(column);
          return successor != null
                  && getComparedFamily(successor) != family
                  && !(family == Family.DATETIME && value instanceof String)
              ? formatTemporal(value, column.type())
              : null;
        };
    return mapExpressions(source, sql -> convertSql(sql, source, converter));
  }

  /** MySQL also gives a string the character set of the operands beside it. */
  private static String normalizeIntroducers(String sql) {
    return ASCII_LITERAL
        .matcher(sql)
        .replaceAll(match -> match.group("text") == null ? "$0" : "_utf8mb4${text}");
  }

  private static Family getComparedFamily(Column column) {
    return column.type().family() == Family.DATE ? Family.DATETIME : column.type().family();
  }

  private static String normalizeSql(String sql, TableDefinition table) {
    return convertSql(
        normalizeIntroducers(sql),
        table,
        (column, value) ->
            column.type().kind() == TypeKind.BIGINT && value.toString().matches("-?" + NUMBER)
                ? new BigDecimal(value.toString()).stripTrailingZeros().toPlainString()
                : formatTemporal(
                    value,
                    getComparedFamily(column) == Family.DATETIME ? EXACT_DATETIME : column.type()));
  }

  /** Returns null unless {@code type} is temporal and can store {@code value}. */
  private static @Nullable String formatTemporal(Object value, ColumnType type) {
    try {
      return switch (type.family()) {
        case YEAR -> ValueCoercion.coerce(value, type, "").toString();
        case DATE, TIME, DATETIME ->
            "_utf8mb4'%s'"
                .formatted(
                    Objects.requireNonNullElseGet(
                        ZeroDates.findValue(value.toString(), type),
                        () -> ValueText.format(ValueCoercion.coerce(value, type, ""), type)));
        default -> null;
      };
    } catch (SqlException _) {
      return null;
    }
  }

  /** {@code converter} gets a String or a BigDecimal, and returns null to keep the literal. */
  private static String convertSql(
      String sql, TableDefinition table, BiFunction<Column, Object, @Nullable String> converter) {
    return COMPARISON
        .matcher(sql)
        .replaceAll(match -> Matcher.quoteReplacement(convertComparison(match, table, converter)));
  }

  private static String convertComparison(
      MatchResult match,
      TableDefinition table,
      BiFunction<Column, Object, @Nullable String> converter) {
    String name = match.group("left") != null ? match.group("left") : match.group("right");
    Column column =
        name == null
            ? null
            : table.findColumn(name.substring(1, name.length() - 1).replace("``", "`"));
    // In a list, MySQL takes no number for the last two digits of a year.
    if (column == null || (match.group("list") != null && column.type().kind() == TypeKind.YEAR)) {
      return match.group();
    }
    return OPERAND
        .matcher(match.group())
        .replaceAll(operand -> {
          String text = operand.group();
          boolean isOtherType =
              text.regionMatches(true, 0, "time", 0, 4) && column.type().kind() != TypeKind.TIME;
          String converted =
              text.equals(name) || isOtherType ? null : converter.apply(column, parseLiteral(text));
          return Matcher.quoteReplacement(Objects.requireNonNullElse(converted, text));
        });
  }

  private static Object parseLiteral(String sql) {
    return sql.endsWith("'")
        ? sql.substring(sql.indexOf('\'') + 1, sql.length() - 1)
        : new BigDecimal(sql.replaceAll("[()]", ""));
  }

  private static TableDefinition mapExpressions(
      TableDefinition table, UnaryOperator<String> mapper) {
    return TableDefinition.of(
        table.columns().stream().map(column -> mapColumn(column, mapper)).toList(),
        table.indexes().stream()
            .map(index ->
                index.withParts(index.parts().stream().map(part -> mapPart(part, mapper)).toList()))
            .toList(),
        table.constraints().stream()
            .map(constraint ->
                constraint.kind() == Constraint.Kind.CHECK
                    ? new Constraint(
                        constraint.name(), constraint.kind(), mapper.apply(constraint.sql()))
                    : constraint)
            .toList(),
        table.collation(),
        table.comment());
  }

  /** The text of a default has one more level of backslashes than its SQL. */
  private static Column mapColumn(Column column, UnaryOperator<String> mapper) {
    if (column.defaultValue() instanceof ColumnDefault.Expression(String text)) {
      String sql = text.replaceAll("\\\\([\\\\'])", "$1");
      String mapped = mapper.apply(sql);
      return mapped.equals(sql)
          ? column
          : column.withDefault(
              new ColumnDefault.Expression(mapped.replaceAll("[\\\\']", "\\\\$0")));
    }
    String generation = column.generation();
    return generation == null ? column : column.withGeneration(mapper.apply(generation));
  }

  private static KeyPart mapPart(KeyPart part, UnaryOperator<String> mapper) {
    String sql = part.expression();
    return sql == null
        ? part
        : new KeyPart(part.columnId(), part.prefixLength(), part.descending(), mapper.apply(sql));
  }
}
