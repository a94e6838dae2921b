package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What a sink's column holds after DDL, if the sink adds columns but never alters one. */
final class SinkColumns {
  private SinkColumns() {}

  /** The text of a SET value follows the order of the labels. */
  static boolean keepsValues(Column old, Column column) {
    return (old.type().equals(column.type())
            || (old.type().kind() == TypeKind.SET
                ? TypeConversion.preservesEncoding(old.type(), column.type())
                : TypeConversion.isWidening(old.type(), column.type())))
        && Objects.equals(old.generation(), column.generation());
  }

  /**
   * The part of a type that decides how it rounds. For labels, {@code scale} is their hash code.
   */
  record Precision(TypeKind.Family family, int scale) {
    static Precision of(ColumnType type) {
      return new Precision(
          type.family(),
          type.labels().isEmpty() ? type.scale() : type.labels().hashCode() & Integer.MAX_VALUE);
    }

    static Precision parse(String text) {
      String[] fields = text.split("-", 2);
      return new Precision(TypeKind.Family.valueOf(fields[0]), Integer.parseInt(fields[1]));
    }

    String format() {
      return family + "-" + scale;
    }
  }

  /**
   * Returns whether a column of type {@code old} stores some value of {@code type} as another,
   * without an error. A value that is merely too long or too large fails the sink.
   */
  static boolean roundsValues(Precision old, Precision type) {
    boolean isExact =
        switch (type.family()) {
          case INTEGER, DECIMAL, YEAR, BIT -> true;
          default -> false;
        };
    return switch (old.family()) {
      case INTEGER, DECIMAL, BIT -> !isExact || type.scale() > old.scale();
      case DOUBLE -> type.family() != old.family() && type.family() != TypeKind.Family.FLOAT;
      case FLOAT, DATE, YEAR, JSON -> type.family() != old.family();
      case TIME, DATETIME ->
          type.family() == old.family()
              ? type.scale() > old.scale()
              : type.family() != TypeKind.Family.DATE;
      case ENUM, SET -> !old.equals(type);
      case STRING, BYTES -> false;
    };
  }

  /**
   * Returns whether a sink's column for {@code old} stores some value of {@code column} as another,
   * without an error.
   */
  static boolean altersValues(Column old, Column column) {
    return old.type().labels().isEmpty()
        ? roundsValues(Precision.of(old.type()), Precision.of(column.type()))
            || dropsTrailingSpaces(old, column)
        : replacesLabels(old.type(), column.type());
  }

  /**
   * MySQL takes an unknown label for one in another case, or a number for an index or a bit mask.
   * It also sorts the labels of a SET value by those of the column.
   */
  static boolean replacesLabels(ColumnType old, ColumnType type) {
    List<String> labels = old.labels();
    if (type.labels().isEmpty()) {
      return true;
    }
    double maxNumber = old.kind() == TypeKind.SET ? Math.pow(2, labels.size()) - 1 : labels.size();
    Set<String> knownLabels = Set.copyOf(labels);
    if (type.kind() == TypeKind.SET
        && !type.labels().stream()
            .filter(knownLabels::contains)
            .toList()
            .equals(labels.stream().filter(type.labels()::contains).toList())) {
      return true;
    }
    return type.labels().stream()
        .filter(label -> !knownLabels.contains(label))
        .anyMatch(label ->
            labels.stream().anyMatch(label::equalsIgnoreCase)
                || (label.matches("\\s*\\+?\\d+") && Double.parseDouble(label) <= maxNumber));
  }

  private static boolean dropsTrailingSpaces(Column old, Column column) {
    return old.type().kind() == TypeKind.CHAR
        && column.type().kind() != TypeKind.CHAR
        && column.type().family() == TypeKind.Family.STRING
        && TextLimit.findLimit(old) != null;
  }

  /** Returns whether existing rows get NULL when {@code column} is added. */
  static boolean isFilledWithNull(Column column) {
    return column.nullable()
        && column.generation() == null
        && !column.autoIncrement()
        && (column.defaultValue().equals(ColumnDefault.NULL)
            || column.defaultValue().equals(ColumnDefault.NONE));
  }

  /**
   * A sink that adds a column gives its rows NULL, or an integer or short text default that needs
   * no escaping.
   */
  static boolean isFilledBySink(Column column) {
    if (column.generation() != null || column.autoIncrement()) {
      return false;
    }
    ColumnType type = column.type();
    return column.nullable()
        ? isFilledWithNull(column)
        : column.defaultValue() instanceof ColumnDefault.Literal literal
            && literal.value().toString().matches("[\\w .,:/@+-]*")
            && (TextLimit.findLimit(column) != null
                || (type.family() == TypeKind.Family.INTEGER
                    && type.magnitudeBitCount() < Long.SIZE));
  }
}
