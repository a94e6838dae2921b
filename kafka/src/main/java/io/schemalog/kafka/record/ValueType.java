package io.schemalog.kafka.record;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.record.SinkColumns.Precision;
import java.util.List;

/**
 * A {@link Precision} with the labels of an ENUM or SET, unless they are too long for an offset.
 */
record ValueType(Precision precision, List<String> labels) {
  private static final int MAX_LABEL_CHARACTERS = 256;
  private static final String SEPARATOR = "\0";

  static ValueType of(ColumnType type) {
    String text = String.join("", type.labels());
    boolean storesLabels = text.length() <= MAX_LABEL_CHARACTERS && !text.contains(SEPARATOR);
    return new ValueType(Precision.of(type), storesLabels ? type.labels() : List.of());
  }

  static ValueType parse(String text) {
    List<String> fields = List.of(text.split(SEPARATOR, -1));
    return new ValueType(Precision.parse(fields.getFirst()), fields.subList(1, fields.size()));
  }

  String format() {
    return precision.format() + labels.stream().map(SEPARATOR::concat).collect(joining());
  }

  /** Returns whether a column of this type stores some value of {@code other} as another. */
  boolean roundsValues(ValueType other) {
    return (labels.isEmpty() || other.labels.isEmpty())
        ? SinkColumns.roundsValues(precision, other.precision)
        : SinkColumns.replacesLabels(toLabelType(), other.toLabelType());
  }

  String describe() {
    return switch (precision.family()) {
      case DECIMAL, TIME, DATETIME -> precision.family() + " of scale " + precision.scale();
      default ->
          precision.family() + (labels.isEmpty() ? "" : "('" + String.join("','", labels) + "')");
    };
  }

  private ColumnType toLabelType() {
    return ColumnType.of(TypeKind.valueOf(precision.family().name())).withLabels(labels);
  }
}
