package io.schemalog.protocol.cluster;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A key of the cluster file's {@code settings}, with its default, description and parser. */
public record Setting<T>(
    String key, String defaultText, String description, Function<String, T> parser) {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,9})(KB|MB|GB)");
  private static final String MIN_HEAP_SIZE = "64MB";

  static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(
        key,
        defaultText,
        description,
        text -> {
          Duration duration = Durations.parse(text);
          if (duration.isZero()) {
            throw new IllegalArgumentException("the duration must be longer than zero");
          }
          return duration;
        });
  }

  /** A duration, or by default {@code auto}, which is parsed as an empty value. */
  static Setting<Optional<Duration>> ofDurationOrAuto(String key, String description) {
    Function<String, Duration> durationParser = ofDuration(key, "1s", description).parser();
    return new Setting<>(
        key,
        "auto",
        description,
        text -> text.equals("auto") ? Optional.empty() : Optional.of(durationParser.apply(text)));
  }

  static Setting<Integer> ofCount(String key, int defaultValue, String description) {
    return new Setting<>(
        key,
        Integer.toString(defaultValue),
        description,
        text -> {
          if (!text.matches("[1-9]\\d{0,8}")) {
            throw new IllegalArgumentException("'" + text + "' is not a positive integer");
          }
          return Integer.parseInt(text);
        });
  }

  /** A count, or by default {@code auto}, which is parsed as an empty value. */
  static Setting<OptionalInt> ofCountOrAuto(String key, String description) {
    Function<String, Integer> countParser = ofCount(key, 1, description).parser();
    return new Setting<>(
        key,
        "auto",
        description,
        text ->
            text.equals("auto") ? OptionalInt.empty() : OptionalInt.of(countParser.apply(text)));
  }

  /** A number of bytes, written with a unit that is a power of 1,024. */
  static Setting<Long> ofSize(String key, String defaultText, String description) {
    return new Setting<>(
        key,
        defaultText,
        description,
        text -> {
          Matcher matcher = SIZE.matcher(text);
          if (!matcher.matches()) {
            throw new IllegalArgumentException(
                "'" + text + "' is not a size such as 64KB, 512MB or 8GB");
          }
          return Long.parseLong(matcher.group(1))
              << (10 * (1 + List.of("KB", "MB", "GB").indexOf(matcher.group(2))));
        });
  }

  /** A JVM's heap limit, which must not be below the initial heap that the launcher gives it. */
  static Setting<Long> ofHeapSize(String key, String defaultText, String description) {
    Function<String, Long> sizeParser = ofSize(key, defaultText, description).parser();
    return new Setting<>(
        key,
        defaultText,
        description,
        text -> {
          long size = sizeParser.apply(text);
          if (size < sizeParser.apply(MIN_HEAP_SIZE)) {
            throw new IllegalArgumentException("'" + text + "' is less than " + MIN_HEAP_SIZE);
          }
          return size;
        });
  }

  /** One of an enum's constants, written in lower case. */
  static <E extends Enum<E>> Setting<E> ofChoice(String key, E defaultValue, String description) {
    Map<String, E> choices = new LinkedHashMap<>();
    for (E constant : defaultValue.getDeclaringClass().getEnumConstants()) {
      choices.put(constant.name().toLowerCase(Locale.ROOT), constant);
    }
    return new Setting<>(
        key,
        defaultValue.name().toLowerCase(Locale.ROOT),
        description,
        text -> {
          E choice = choices.get(text);
          if (choice == null) {
            throw new IllegalArgumentException("'" + text + "' is not one of " + choices.keySet());
          }
          return choice;
        });
  }
}
