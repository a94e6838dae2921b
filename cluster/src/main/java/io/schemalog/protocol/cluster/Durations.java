package io.schemalog.protocol.cluster;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Durations as users write them: {@code 250ms}, {@code 90s}, {@code 20m}, {@code 24h}, {@code 7d}.
 */
public final class Durations {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final List<Long> UNIT_MILLIS =
      List.of(86_400_000L, 3_600_000L, 60_000L, 1_000L, 1L);
  private static final Duration MAXIMUM = Duration.ofDays(36_500);

  private Durations() {}

  public static Duration parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a duration such as 250ms, 90s, 20m, 24h or 7d");
    }
    Duration duration =
        Duration.ofMillis(
            Long.parseLong(matcher.group(1)) * UNIT_MILLIS.get(UNITS.indexOf(matcher.group(2))));
    if (duration.compareTo(MAXIMUM) > 0) {
      throw new IllegalArgumentException("'" + text + "' is longer than " + format(MAXIMUM));
    }
    return duration;
  }

  /**
   * Formats in the largest unit that divides {@code duration}, dropping fractions of a millisecond.
   */
  public static String format(Duration duration) {
    long millis = duration.toMillis();
    if (millis == 0) {
      return "0s";
    }
    int index = 0;
    while (millis % UNIT_MILLIS.get(index) != 0) {
      index++;
    }
    return millis / UNIT_MILLIS.get(index) + UNITS.get(index);
  }
}
