package io.schemalog.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Base64;

/**
 * Values as the text that they have in a JSON event, and their conversions as
 * docs/stream-formats.md states them. It uses no product code. Types are an event's {@code
 * typeExpression}.
 */
final class EventValues {
  private EventValues() {}

  static String format(Object value, String type) {
    return switch (value) {
      case null -> null;
      case BigDecimal number -> number.toPlainString();
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      case LocalDateTime time -> {
        int scale = getLastParameter(type);
        String pattern = "uuuu-MM-dd'T'HH:mm:ss" + (scale == 0 ? "" : "." + "S".repeat(scale));
        yield DateTimeFormatter.ofPattern(pattern).format(time)
            + (type.startsWith("timestamp") ? "Z" : "");
      }
      default -> value.toString();
    };
  }

  static String convert(String value, String sourceType, String targetType) {
    if (value == null || sourceType.equals(targetType)) {
      return value;
    }
    int parameter = getLastParameter(targetType);
    String text =
        sourceType.matches("(date|time).*") ? value.replace('T', ' ').replace("Z", "") : value;
    return switch (targetType.replaceFirst("\\(.*", "")) {
      case "int", "bigint", "decimal" ->
          new BigDecimal(value).setScale(parameter, RoundingMode.HALF_UP).toPlainString();
      case "varchar", "text", "enum" -> text;
      case "char" -> text.replaceFirst(" +$", "");
      case "date" -> roundTime(value, 0).toLocalDate().toString();
      case "datetime", "timestamp" -> format(roundTime(value, parameter), targetType);
      case "varbinary", "blob" -> format(toBytes(value, sourceType), targetType);
      case "binary" -> format(Arrays.copyOf(toBytes(value, sourceType), parameter), targetType);
      default -> throw new IllegalArgumentException("no conversion to " + targetType);
    };
  }

  private static LocalDateTime roundTime(String value, int scale) {
    if (!value.contains("T")) {
      return LocalDate.parse(value).atStartOfDay();
    }
    LocalDateTime time = LocalDateTime.parse(value.replace("Z", ""));
    long unitNanos = Math.powExact(10L, 9 - scale);
    return time.withNano(0)
        .plusNanos(
            (time.getLong(ChronoField.NANO_OF_SECOND) + unitNanos / 2) / unitNanos * unitNanos);
  }

  private static byte[] toBytes(String value, String type) {
    return type.matches(".*(binary|blob).*")
        ? Base64.getDecoder().decode(value)
        : value.getBytes(UTF_8);
  }

  private static int getLastParameter(String type) {
    return type.matches(".*\\d\\)") ? Integer.parseInt(type.replaceAll(".*[(,]|\\)", "")) : 0;
  }
}
