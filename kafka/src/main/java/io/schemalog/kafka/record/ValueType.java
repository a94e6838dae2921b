package io.schemalog.kafka.record;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.record.SinkColumns.Precision;
import java.util.ArrayList;
import java.util.List;

/** A {@link Precision} with the first labels of an ENUM or SET, as many as suit an offset. */
record ValueType(Precision precision, List<String> labels) {
  private static final int MAX_LABEL_CHARACTERS = 256;
  private static final String SEPARATOR = "\0";

  static ValueType of(ColumnType type) {
    List<String> labels = new ArrayList<>();
    int characterCount = 0;
    for (String label : type.labels()) {
      if (characterCount < MAX_LABEL_CHARACTERS) {
        labels.add(label.replace(SEPARATOR, " "));
      }
      characterCount += label.length();
    }
    return new ValueType(Precision.of(type), labels);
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
