package io.schemalog.acceptance.query;

import io.schemalog.catalog.value.ValueText;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.List;

/** What a client sees of one statement. A row is its values as text, joined by '|'. */
record Outcome(int errorNumber, List<String> labels, List<String> rows, long affectedRows) {
  static Outcome ofError(int errorNumber) {
    return new Outcome(errorNumber, List.of(), List.of(), 0);
  }

  static Outcome ofWrite(long affectedRows) {
    return new Outcome(0, List.of(), List.of(), affectedRows);
  }

  static Outcome ofRows(List<String> labels, List<String> rows) {
    return new Outcome(0, labels, rows, 0);
  }

  /** Formats a value so that two drivers or protocols agree exactly if the values are equal. */
  static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
      case BigDecimal number -> number.toPlainString();
      case Double number -> String.valueOf(number + 0.0);
      case Float _, LocalDate _, LocalDateTime _, Duration _ -> ValueText.format(value);
      default -> value.toString();
    };
  }

  Outcome sortRows() {
    return new Outcome(errorNumber, labels, rows.stream().sorted().toList(), affectedRows);
  }
}
