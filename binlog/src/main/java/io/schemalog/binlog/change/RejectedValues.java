package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.ddl.render.SqlText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SQL conditions for the values that MySQL's strict mode refuses to store in a column. Between two
 * unrelated types, for which no rule is known, every value counts as refused.
 *
 * @param value the SQL of the value
 * @param source its type, or null if it is the result of an expression
 */
record RejectedValues(String value, @Nullable ColumnType source, ColumnType target) {
  private static final String NUMBER_PATTERN =
      "^ *[+-]?([0-9]+[.]?[0-9]*|[.][0-9]+)(e[+-]?[0-9]+)? *$";

  /** {@code [D ]H:M[:S[.F]]}, {@code [[H]MM]SS[.F]} and the largest time. */
  private static final String TIME_PATTERN =
      "^ *-?((%1$s|([0-2]?[0-9]|3[0-3]) ([01]?[0-9]|2[0-3]))(:[0-5]?[0-9]){1,2}%2$s|(%1$s[0-5][0-9][0-5]|([0-5]?[0-9])?[0-5])?[0-9]%2$s|838(:[0-5][0-9]){1,2}([.]0+)?)$"
          .formatted("([0-7]?[0-9]?[0-9]|8[0-2][0-9]|83[0-7])", "([.][0-9]+)?");

  /**
   * Returns conditions on a row with {@code from}, each of which prevents its change to {@code to}.
   */
  static List<String> listConditions(Column from, Column to) {
    List<String> conditions = new ArrayList<>();
    String name = quoteIdentifier(from.name());
    ColumnType source = from.type();
    ColumnType target = to.type();
    if (from.nullable() && !to.nullable() && !to.autoIncrement()) {
      conditions.add(name + " IS NULL");
    }
    if (source.kind() == target.kind()
        && (target.kind() == TypeKind.ENUM || target.kind() == TypeKind.SET)) {
      Comparator<String> order = requireNonNull(target.collation()).getLabelOrder();
      long maxNumber =
          target.kind() == TypeKind.ENUM
              ? target.labels().size()
              : (1L << Math.min(target.labels().size(), 62)) - 1;
      conditions.addAll(
          ValueConditions.listLabelConditions(
              from,
              target,
              label ->
                  target.labels().stream().noneMatch(other -> order.compare(label, other) == 0)
                      && !(label.matches("[1-9][0-9]{0,4}")
                          && Long.parseLong(label) <= maxNumber)));
    } else if (!TypeConversion.isWidening(source, target) || target.kind() == TypeKind.SPATIAL) {
      conditions.addAll(new RejectedValues(name, source, target).listTypeConditions());
    }
    return conditions;
  }

  /** Returns such conditions for a row in which {@code column} has the result of its expression. */
  static List<String> listResultConditions(Column column) {
    String name = quoteIdentifier(column.name());
    List<String> conditions =
        new ArrayList<>(new RejectedValues(name, null, column.type()).listTypeConditions());
    if (!column.nullable()) {
      conditions.add(name + " IS NULL");
    }
    return conditions;
  }

  private List<String> listTypeConditions() {
    if (source != null && source.kind() == TypeKind.SPATIAL && target.family() != Family.BYTES) {
      return rejectAll();
    } else if (source != null && target.kind() == TypeKind.VECTOR) {
      return hasFamily(Family.BYTES)
          ? List.of(
              "LENGTH(%s) NOT BETWEEN 1 AND %d".formatted(value, target.maxByteLength()),
              "LENGTH(%s) MOD %d <> 0".formatted(value, Float.BYTES))
          : rejectAll();
    } else if (hasFamily(Family.FLOAT, Family.DOUBLE) && target.kind() == TypeKind.BIGINT) {
      // MySQL converts through a signed integer.
      return List.of(formatOutOfRange(), value + " > " + Long.MAX_VALUE);
    } else if (hasFamily(Family.DOUBLE, Family.JSON) && target.kind() == TypeKind.DECIMAL) {
      // As a double, the largest DECIMAL can equal the next power of ten.
      String isDouble =
          hasFamily(Family.JSON) ? "JSON_TYPE(%s) = 'DOUBLE'".formatted(value) : "TRUE";
      return List.of(
          formatMismatch(NUMBER_PATTERN),
          formatOutOfRange(),
          "%s AND ABS(%s + 0) >= 1e%d"
              .formatted(isDouble, value, target.length() - target.scale()));
    }
    return switch (target.family()) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, YEAR ->
          hasFamily(Family.STRING, Family.BYTES, Family.JSON)
              ? List.of(formatMismatch(NUMBER_PATTERN), formatOutOfRange())
              : source == null
                  ? List.of(formatOutOfRange(), "CONCAT(%s) = ''".formatted(value))
                  : List.of(formatOutOfRange());
      case BIT ->
          source == null || hasFamily(Family.BIT, Family.INTEGER)
              ? List.of("%s >> %d <> 0".formatted(value, target.length()))
              : rejectAll();
      case STRING -> hasFamily(Family.BIT) ? rejectAll() : listTextConditions();
      case BYTES ->
          target.kind() == TypeKind.SPATIAL
              ? listSpatialConditions()
              : List.of(
                  "LENGTH(%s) > %d"
                      .formatted(
                          hasFamily(Family.BIT) ? value + " + 0" : value, target.maxByteLength()));
      case DATE, DATETIME -> listDateConditions();
      case TIME ->
          source == null || hasFamily(Family.DATE, Family.DATETIME, Family.TIME)
              ? List.of()
              : List.of(formatMismatch(TIME_PATTERN));
      case ENUM, SET -> List.of(formatUnknownLabel());
      case JSON ->
          source == null || hasFamily(Family.STRING)
              ? List.of("NOT JSON_VALID(%s)".formatted(value))
              : rejectAll();
    };
  }

  private String formatOutOfRange() {
    if (target.kind() == TypeKind.YEAR) {
      return "ROUND(%s + 0) NOT BETWEEN 1901 AND 2155 AND %1$s + 0 NOT BETWEEN 0 AND 99"
          .formatted(value);
    }
    boolean isInteger = target.family() == Family.INTEGER;
    BigDecimal max =
        isInteger || target.length() > 0
            ? (isInteger
                    ? BigDecimal.TWO.pow(target.magnitudeBitCount())
                    : BigDecimal.TEN.pow(target.length()))
                .subtract(BigDecimal.ONE)
                .movePointLeft(target.scale())
            : BigDecimal.valueOf(
                target.kind() == TypeKind.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE);
    String maxSql = max.scale() < 0 ? max.toString() : max.toPlainString();
    return "ROUND(%s + 0, %d) NOT BETWEEN -%s AND %s"
            .formatted(value, target.scale(), isInteger ? max.add(BigDecimal.ONE) : maxSql, maxSql)
        + (target.unsigned() ? " OR %s + 0 < 0".formatted(value) : "");
  }

  private List<String> listTextConditions() {
    String charset = requireNonNull(target.collation()).charset();
    String converted = "CONVERT(%s USING %s)".formatted(value, charset);
    List<String> conditions = new ArrayList<>();
    conditions.add(
        target.kind().isLargeObject()
            ? "LENGTH(%s) > %d".formatted(converted, target.maxByteLength())
            : "CHAR_LENGTH(%s) > %d"
                .formatted(
                    target.kind() == TypeKind.CHAR ? "RTRIM(" + converted + ")" : converted,
                    target.length()));
    Collation sourceCollation = source == null ? null : source.collation();
    if (hasFamily(Family.BYTES)) {
      conditions.add(
          "NOT CAST(CONVERT(CONVERT(%s USING utf32) USING %s) AS BINARY) <=> CAST(%s AS BINARY)"
              .formatted(converted, charset, value));
    } else if (sourceCollation != null && !sourceCollation.charset().equals(charset)) {
      conditions.add(
          "CAST(CONVERT(%s USING %s) AS BINARY) <> CAST(%s AS BINARY)"
              .formatted(converted, sourceCollation.charset(), value));
    }
    return conditions;
  }

  private List<String> listSpatialConditions() {
    if (source != null && !hasFamily(Family.BYTES)) {
      return rejectAll();
    }
    boolean isGeometry = source != null && source.kind() == TypeKind.SPATIAL;
    List<String> conditions = new ArrayList<>();
    if (source != null && !isGeometry) {
      // The function fails for bytes that are no geometry.
      conditions.add("ST_GeometryType(%s) = ''".formatted(value));
    }
    String kind = target.labels().getFirst();
    if (!kind.equalsIgnoreCase("geometry")
        && (source == null || !source.labels().equals(target.labels()))) {
      conditions.add(
          "ST_GeometryType(%s) NOT REGEXP '^(%s)$'"
              .formatted(
                  value, kind.matches("(?i).*collection") ? "geomcollection|multi.*" : kind));
    }
    if (target.length() > 0
        && (source == null || !isGeometry || source.length() != target.length())) {
      conditions.add("ST_SRID(%s) <> %d".formatted(value, target.length() - 1));
    }
    return conditions;
  }

  private List<String> listDateConditions() {
    List<String> conditions = new ArrayList<>();
    if (hasFamily(Family.DATE, Family.DATETIME) || source == null) {
      conditions.add(SqlText.formatInvalidDate(value));
    } else if (hasFamily(Family.STRING, Family.INTEGER)) {
      conditions.add(
          formatMismatch(
              "^[0-9]{4}-?[0-9]{1,2}-?[0-9]{1,2}([ T]?[0-9]{1,2}(:?[0-9]{1,2}){1,2}([.][0-9]*)?)?$"));
      conditions.add(SqlText.formatInvalidDate(value));
    } else if (!hasFamily(Family.TIME)) {
      return rejectAll();
    }
    if (source != null && source.scale() > target.scale() && target.kind() == TypeKind.DATETIME) {
      // Rounding can exceed the last date.
      conditions.add(
          "%s IS NOT NULL AND CAST(%1$s AS DATETIME(%d)) IS NULL".formatted(value, target.scale()));
    } else if (target.kind() == TypeKind.TIMESTAMP) {
      conditions.add(
          "CAST(%s AS DATETIME(%d)) NOT BETWEEN '1970-01-01 00:00:01' AND '2038-01-19 03:14:07.999999'"
              .formatted(value, target.scale()));
    }
    return conditions;
  }

  private String formatUnknownLabel() {
    int labelCount = target.labels().size();
    if (hasFamily(Family.INTEGER)) {
      return target.kind() == TypeKind.ENUM
          ? "%s NOT BETWEEN 1 AND %d".formatted(value, labelCount)
          : "%s >> %d <> 0".formatted(value, labelCount);
    } else if (source != null && !hasFamily(Family.STRING, Family.ENUM, Family.SET)) {
      return rejectAll().getFirst();
    }
    Collation collation = requireNonNull(target.collation());
    String text = RestoredRows.formatText(value, collation);
    Stream<String> labels =
        target.labels().stream()
            .map(label -> RestoredRows.formatText(RestoredRows.formatString(label), collation));
    return target.kind() == TypeKind.ENUM
        ? "%s NOT IN (%s)".formatted(text, labels.collect(joining(", ")))
        : "%s <> '' AND %s <= CHAR_LENGTH(%1$s) - CHAR_LENGTH(REPLACE(%1$s, ',', ''))"
            .formatted(
                text,
                labels
                    .map(label -> "(FIND_IN_SET(%s, %s) > 0)".formatted(label, text))
                    .collect(joining(" + ")));
  }

  private String formatMismatch(String pattern) {
    return "CONVERT(%s USING latin1) NOT REGEXP '%s'".formatted(value, pattern);
  }

  private List<String> rejectAll() {
    return List.of(value + " IS NOT NULL");
  }

  private boolean hasFamily(Family... families) {
    return source != null && List.of(families).contains(source.family());
  }
}
