package io.schemalog.catalog.value;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Coercion to dates and times. Zero dates are refused, and the time zone is always UTC. */
final class TemporalCoercion {
  private static final String FRACTION = "(?:\\.(\\d*))?";
  private static final Pattern DELIMITED =
      Pattern.compile(
          "(\\d{1,4})\\p{Punct}(\\d\\d?)\\p{Punct}(\\d\\d?)"
              + "(?:(?:T| +)(\\d\\d?)(?:\\p{Punct}(\\d\\d?)(?:\\p{Punct}(\\d\\d?)"
              + FRACTION
              + "([+-]\\d\\d:\\d\\d)?)?)?)?");
  private static final Pattern UNDELIMITED =
      Pattern.compile(
          "(\\d\\d|\\d{4})(\\d\\d)(\\d\\d)(?:T?(\\d\\d)(\\d\\d)(\\d\\d)"
              + FRACTION
              + "([+-]\\d\\d:\\d\\d)?)?");
  private static final Pattern DELIMITED_TIME =
      Pattern.compile("(-)?(?:(\\d\\d?) +)?(\\d{1,4})(?::(\\d\\d?)(?::(\\d\\d?))?)?" + FRACTION);
  private static final Pattern UNDELIMITED_TIME = Pattern.compile("(-)?(\\d{1,7})" + FRACTION);

  private static final long MAX_TIME_MICROS = (839L * 3600 - 1) * Values.MICROS_PER_SECOND;
  private static final long MIN_DATETIME_MICROS =
      Values.toEpochMicros(LocalDateTime.of(0, 1, 1, 0, 0));
  private static final long END_DATETIME_MICROS =
      Values.toEpochMicros(LocalDateTime.of(10_000, 1, 1, 0, 0));
  private static final long END_TIMESTAMP_MICROS = (1L << 31) * Values.MICROS_PER_SECOND;

  private TemporalCoercion() {}

  static LocalDateTime toDateTime(Object value, CoercionTarget target) {
    LocalDateTime dateTime =
        switch (value) {
          case LocalDateTime given -> given;
          case LocalDate date -> date.atStartOfDay();
          case Duration _ ->
              throw target.createError(
                  SqlError.NOT_SUPPORTED,
                  "Converting TIME to a date depends on the current date and is not supported");
          case Number _ -> parseDateTime(padDateNumber(ValueText.format(value)));
          default -> parseDateTime(ValueText.format(value).strip());
        };
    TypeKind kind = target.type().kind();
    if (dateTime != null) {
      long micros = round(Values.toEpochMicros(dateTime), target.type().scale());
      boolean isTimestamp = kind == TypeKind.TIMESTAMP;
      if (micros >= (isTimestamp ? Values.MICROS_PER_SECOND : MIN_DATETIME_MICROS)
          && micros < (isTimestamp ? END_TIMESTAMP_MICROS : END_DATETIME_MICROS)) {
        return Values.fromEpochMicros(micros);
      }
    }
    throw target.createIncorrectValueError(
        SqlError.TRUNCATED_WRONG_VALUE, kind == TypeKind.DATE ? "date" : "datetime", value);
  }

  static Duration toTime(Object value, CoercionTarget target) {
    Duration time =
        switch (value) {
          case Duration given -> given;
          case LocalDate _ -> Duration.ZERO;
          case LocalDateTime dateTime -> getTimeOfDay(dateTime);
          default -> parseTime(ValueText.format(value).strip());
        };
    if (time == null || Values.toMicros(time.abs()) > MAX_TIME_MICROS) {
      throw target.createIncorrectValueError(SqlError.TRUNCATED_WRONG_VALUE, "time", value);
    }
    long magnitude = round(Values.toMicros(time.abs()), target.type().scale());
    return Values.fromMicros(time.isNegative() ? -magnitude : magnitude);
  }

  private static long round(long micros, int scale) {
    long unit = (long) Math.pow(10, 6 - scale);
    return Math.floorDiv(micros + unit / 2, unit) * unit;
  }

  /** Restores the leading zeros that a number such as 50107 (2005-01-07) has lost. */
  private static String padDateNumber(String number) {
    String integerPart = number.replaceFirst("\\..*", "");
    int digitCount = integerPart.length();
    if (digitCount <= 8) {
      return "0".repeat(Math.max(0, 6 - digitCount)) + integerPart;
    }
    return "0".repeat(Math.max(0, 12 - digitCount)) + number;
  }

  private static @Nullable LocalDateTime parseDateTime(String text) {
    Matcher matcher = DELIMITED.matcher(text);
    if (!matcher.matches() && !matcher.usePattern(UNDELIMITED).matches()) {
      return null;
    }
    int year = parseGroup(matcher, 1);
    if (matcher.group(1).length() == 2) {
      year += year < 70 ? 2000 : 1900;
    }
    try {
      ZoneOffset offset =
          matcher.group(8) == null ? ZoneOffset.UTC : ZoneOffset.of(matcher.group(8));
      return LocalDateTime.of(
              year,
              parseGroup(matcher, 2),
              parseGroup(matcher, 3),
              parseGroup(matcher, 4),
              parseGroup(matcher, 5),
              parseGroup(matcher, 6))
          .plus(parseFraction(matcher.group(7)))
          .minusSeconds(offset.getTotalSeconds());
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static @Nullable Duration parseTime(String text) {
    if (text.isEmpty()) {
      return Duration.ZERO;
    }
    Matcher matcher = UNDELIMITED_TIME.matcher(text);
    if (matcher.matches()) {
      int digits = parseGroup(matcher, 2);
      return createTime(
          matcher.group(1) != null,
          digits / 10_000,
          digits / 100 % 100,
          digits % 100,
          matcher.group(3));
    }
    if (matcher.usePattern(DELIMITED_TIME).matches()) {
      return createTime(
          matcher.group(1) != null,
          parseGroup(matcher, 2) * 24 + parseGroup(matcher, 3),
          parseGroup(matcher, 4),
          parseGroup(matcher, 5),
          matcher.group(6));
    }
    LocalDateTime dateTime = text.length() < 12 || text.contains("T") ? null : parseDateTime(text);
    return dateTime == null ? null : getTimeOfDay(dateTime);
  }

  private static @Nullable Duration createTime(
      boolean negative, int hours, int minutes, int seconds, @Nullable String fraction) {
    if (minutes > 59 || seconds > 59) {
      return null;
    }
    Duration time =
        Duration.ofHours(hours)
            .plusMinutes(minutes)
            .plusSeconds(seconds)
            .plus(parseFraction(fraction));
    return negative ? time.negated() : time;
  }

  private static Duration getTimeOfDay(LocalDateTime dateTime) {
    return Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay());
  }

  private static Duration parseFraction(@Nullable String digits) {
    return digits == null
        ? Duration.ZERO
        : Values.fromMicros((Long.parseLong((digits + "0000000").substring(0, 7)) + 5) / 10);
  }

  private static int parseGroup(Matcher matcher, int group) {
    String digits = matcher.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
