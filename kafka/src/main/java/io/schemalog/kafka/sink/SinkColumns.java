package io.schemalog.kafka.sink;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.catalog.value.TypeConversion;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a sink's column holds, if the sink adds columns but never alters one. */
public final class SinkColumns {
  private SinkColumns() {}

  /** Returns the name by which a sink finds its column for {@code column}. */
  public static String foldName(Column column) {
    return column.name().toLowerCase(Locale.ROOT);
  }

  /** The text of a SET value follows the order of the labels. */
  public static boolean keepsValues(Column old, Column column) {
    return (old.type().kind() == TypeKind.SET
            ? TypeConversion.preservesEncoding(old.type(), column.type())
            : TypeConversion.isWidening(old.type(), column.type()))
        && Objects.equals(old.generation(), column.generation());
  }

  /**
   * Returns whether a column of type {@code sink} stores some value of {@code source} as another,
   * without an error. A value that is merely too long or too large fails the sink.
   */
  static boolean altersValues(ColumnType sink, ColumnType source) {
    return hasLabels(sink)
        ? replacesLabels(sink, source)
        : roundsValues(sink.family(), sink.scale(), source);
  }

  /** Like {@link #altersValues}, for a column of {@code family}, with unknown labels. */
  static boolean roundsValues(Family family, int scale, ColumnType source) {
    boolean isExact =
        switch (source.family()) {
          case INTEGER, DECIMAL, YEAR, BIT -> true;
          default -> false;
        };
    return switch (family) {
      case INTEGER, DECIMAL, BIT -> !isExact || source.scale() > scale;
      case DOUBLE -> source.family() != family && source.family() != Family.FLOAT;
      case FLOAT, DATE, YEAR, JSON -> source.family() != family;
      case TIME, DATETIME ->
          source.family() == family ? source.scale() > scale : source.family() != Family.DATE;
      case ENUM, SET -> true;
      case STRING, BYTES -> false;
    };
  }

  /**
   * Returns a type that holds the values of {@code narrow} and of the finer {@code wide}, and to
   * which {@link #widenValue} converts, or null.
   */
  static @Nullable ColumnType findCommonType(ColumnType narrow, ColumnType wide) {
    Family family = narrow.family();
    boolean isExact = family == Family.INTEGER || family == Family.DECIMAL;
    return switch (wide.family()) {
      case DECIMAL ->
          isExact
              ? ColumnType.decimal(
                  Math.min(
                      ColumnType.MAX_DECIMAL_PRECISION,
                      Math.max(narrow.integerDigitCount(), wide.integerDigitCount())
                          + wide.scale()),
                  wide.scale())
              : null;
      case DOUBLE -> family == Family.FLOAT ? ColumnType.DOUBLE : null;
      case TIME, DATETIME ->
          family == wide.family()
              ? ColumnType.of(narrow.kind(), 0, wide.scale())
              : family == Family.DATE && wide.kind() == TypeKind.DATETIME ? wide : null;
      case ENUM, SET -> family == wide.family() ? mergeLabels(wide, narrow) : null;
      case STRING ->
          isExact || hasLabels(narrow) || family == Family.JSON
              ? ColumnType.of(TypeKind.LONGTEXT)
              : null;
      default -> null;
    };
  }

  /** Converts {@code value} to {@code type}, a result of {@link #findCommonType} for its column. */
  public static Object widenValue(Object value, ColumnType type) {
    return switch (value) {
      case Long number -> widenValue(BigDecimal.valueOf(number), type);
      case BigDecimal number ->
          type.family() == Family.STRING ? number.toPlainString() : number.setScale(type.scale());
      case Float number -> number.doubleValue();
      case LocalDate date -> date.atStartOfDay();
      default -> value;
    };
  }

  /** Returns {@code type} with the labels of {@code other} too, if both have labels. */
  static ColumnType mergeLabels(ColumnType type, ColumnType other) {
    Set<String> labels = Set.copyOf(type.labels());
    if (!hasLabels(type) || labels.containsAll(other.labels())) {
      return type;
    }
    return type.withLabels(
        Set.copyOf(other.labels()).containsAll(labels)
            ? other.labels()
            : Stream.concat(type.labels().stream(), other.labels().stream()).distinct().toList());
  }

  /** Connect substitutes a field's default for null, so a nullable column's is not in records. */
  static boolean hasSchemaDefault(Column column) {
    return !column.nullable() && column.defaultValue() instanceof ColumnDefault.Literal;
  }

  /**
   * Returns whether a sink that adds {@code column} gives its rows the column's default: NULL, or
   * an integer or short text that needs no escaping.
   */
  public static boolean isFilledBySink(Column column) {
    if (column.generation() != null || column.autoIncrement()) {
      return false;
    }
    ColumnType type = column.type();
    return column.nullable()
        ? column.defaultValue().equals(ColumnDefault.NULL)
            || column.defaultValue().equals(ColumnDefault.NONE)
        : column.defaultValue() instanceof ColumnDefault.Literal literal
            && literal.value().toString().matches("[\\w .,:/@+-]*")
            && (TextLimit.findStated(column) != null
                || (type.family() == Family.INTEGER && type.magnitudeBitCount() < Long.SIZE));
  }

  private static boolean hasLabels(ColumnType type) {
    return type.family() == Family.ENUM || type.family() == Family.SET;
  }

  /**
   * MySQL takes an unknown label for one in another case, or a number for an index or a bit mask.
   * It also sorts the labels of a SET value by those of the column.
   */
  private static boolean replacesLabels(ColumnType sink, ColumnType source) {
    if (!hasLabels(source)) {
      return true;
    }
    List<String> labels = sink.labels();
    double maxNumber = sink.kind() == TypeKind.SET ? Math.pow(2, labels.size()) - 1 : labels.size();
    Set<String> knownLabels = Set.copyOf(labels);
    if (source.kind() == TypeKind.SET
        && !source.labels().stream()
            .filter(knownLabels::contains)
            .toList()
            .equals(labels.stream().filter(source.labels()::contains).toList())) {
      return true;
    }
    return source.labels().stream()
        .filter(label -> !knownLabels.contains(label))
        .anyMatch(label ->
            labels.stream().anyMatch(label::equalsIgnoreCase)
                || (label.matches("\\s*\\+?\\d+") && Double.parseDouble(label) <= maxNumber));
  }
}
