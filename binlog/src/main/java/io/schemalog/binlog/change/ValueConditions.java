package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueText;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** SQL conditions for the rows whose value a change of a column would not keep. */
final class ValueConditions {
  private ValueConditions() {}

  /** Collations and the conversions of MySQL's comparisons must not hide a difference. */
  static String formatDifference(Column column, @Nullable Object value) {
    String name = quoteIdentifier(column.name());
    ColumnType type = column.type();
    if (value == null) {
      return name + " IS NOT NULL";
    } else if (DataLoss.NO_VALUE.equals(value)) {
      return "TRUE";
    }
    String equality =
        switch (type.kind().family()) {
          case BYTES -> "CAST(%s AS BINARY) <=> %s".formatted(name, formatBytes((byte[]) value));
          case BIT -> name + " <=> " + Long.toUnsignedString(((Number) value).longValue());
          case INTEGER, DECIMAL, YEAR -> name + " <=> " + ValueText.format(value, type);
          case FLOAT, DOUBLE -> "%s <=> CAST('%s' AS %s)".formatted(name, value, type.kind());
          case STRING, DATE, TIME, DATETIME, ENUM, SET, JSON ->
              "CAST(CONVERT(%s USING utf8mb4) AS BINARY) <=> %s"
                  .formatted(name, formatBytes(ValueText.format(value, type).getBytes(UTF_8)));
        };
    return "NOT (" + equality + ")";
  }

  /** Returns null if MySQL's strict mode refuses every value that the conversion would change. */
  static @Nullable String findRoundingCondition(Column from, Column to) {
    String name = quoteIdentifier(from.name());
    ColumnType source = from.type();
    ColumnType target = to.type();
    TypeKind.Family family = target.kind().family();
    List<String> conditions = new ArrayList<>();
    if (from.nullable() && !to.nullable() && target.kind() == TypeKind.TIMESTAMP) {
      conditions.add(name + " IS NULL");
    }
    if (to.autoIncrement() && !from.autoIncrement()) {
      conditions.add("IFNULL(%s, 0) = 0".formatted(name));
    }
    if (to.generation() != null) {
      conditions.add("TRUE");
    } else if (!TypeConversion.isWidening(source, target)) {
      boolean isSameFamily = source.kind().family() == family;
      if (isExactNumber(source) && isExactNumber(target)) {
        if (source.scale() > target.scale()) {
          conditions.add("%s <> ROUND(%1$s, %d)".formatted(name, target.scale()));
        }
      } else if (isSameFamily && family == TypeKind.Family.STRING) {
        // Trailing white space is cut without an error.
        conditions.add(
            target.kind() == TypeKind.VARCHAR
                ? "CHAR_LENGTH(%s) > %d".formatted(name, target.length())
                : "ORD(CONVERT(RIGHT(%s, 1) USING utf8mb4)) IN (9, 10, 11, 12, 13, 32)"
                    .formatted(name));
      } else if (source.kind() == target.kind()
          && source.scale() > target.scale()
          && (family == TypeKind.Family.DATETIME || family == TypeKind.Family.TIME)) {
        conditions.add("MICROSECOND(%s) %% 1e%d <> 0".formatted(name, 6 - target.scale()));
      } else if (isSameFamily
          && (family == TypeKind.Family.ENUM || family == TypeKind.Family.SET)) {
        conditions.addAll(
            listLabelConditions(from, target, label -> mayReplaceLabel(label, source, target)));
      } else if (!isSameFamily || !isCheckedByStrictMode(target)) {
        conditions.add(name + " IS NOT NULL");
      }
    }
    return conditions.isEmpty() ? null : String.join(" OR ", conditions);
  }

  /**
   * Returns a condition for each label of {@code from} that {@code target} lacks and {@code filter}
   * accepts.
   */
  static List<String> listLabelConditions(
      Column from, ColumnType target, Predicate<String> filter) {
    String name = quoteIdentifier(from.name());
    List<String> labels = from.type().labels();
    Set<String> retained = Set.copyOf(target.labels());
    return IntStream.range(0, labels.size())
        .filter(index -> !retained.contains(labels.get(index)) && filter.test(labels.get(index)))
        .mapToObj(index ->
            target.kind() == TypeKind.ENUM
                ? "%s = %d".formatted(name, index + 1)
                : "CAST(%s AS UNSIGNED) >> %d & 1".formatted(name, index))
        .toList();
  }

  /**
   * Strict mode accepts a missing label that the collation finds equal to another, or that MySQL
   * can read as an index or a bit mask.
   */
  static boolean mayReplaceLabel(String label, ColumnType source, ColumnType target) {
    return label.matches("[\\s\\h]*[+-]?\\d*[\\s\\h]*")
        || !Objects.equals(source.collation(), target.collation())
        || !Set.copyOf(source.labels()).containsAll(target.labels());
  }

  static boolean isExactNumber(ColumnType type) {
    return type.kind().family() == TypeKind.Family.INTEGER || type.kind() == TypeKind.DECIMAL;
  }

  private static boolean isCheckedByStrictMode(ColumnType target) {
    return switch (target.kind()) {
      case BIT, VARBINARY -> true;
      default -> false;
    };
  }

  static String formatBytes(byte[] bytes) {
    return "X'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
