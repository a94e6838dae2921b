package io.schemalog.acceptance.query;

import io.schemalog.catalog.value.ValueText;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.List;

/** What a client sees of one statement. A row is its values as text, joined by '|'. */
record StatementOutcome(
    int errorNumber, List<String> labels, List<String> rows, long affectedRows) {
  static StatementOutcome ofError(int errorNumber) {
    return new StatementOutcome(errorNumber, List.of(), List.of(), 0);
  }

  static StatementOutcome ofWrite(long affectedRows) {
    return new StatementOutcome(0, List.of(), List.of(), affectedRows);
  }

  static StatementOutcome ofRows(List<String> labels, List<String> rows) {
    return new StatementOutcome(0, labels, rows, 0);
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

  StatementOutcome sortRows() {
    return new StatementOutcome(errorNumber, labels, rows.stream().sorted().toList(), affectedRows);
  }
}
