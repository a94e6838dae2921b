package io.schemalog.router.session.local;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL modes that a session can have, in the order in which MySQL prints them. */
enum SqlMode {
  /** Under it, a statement with {@code ||} is refused rather than read as OR. */
  PIPES_AS_CONCAT,
  ONLY_FULL_GROUP_BY,
  NO_AUTO_VALUE_ON_ZERO,
  STRICT_TRANS_TABLES,
  NO_ZERO_IN_DATE,
  NO_ZERO_DATE,
  ERROR_FOR_DIVISION_BY_ZERO,
  NO_ENGINE_SUBSTITUTION;

  /** The value of {@code sql_mode} in a new session. */
  static final String DEFAULT = format(listDefaultModes());

  /** Returns the modes in effect after {@code SET sql_mode = text}, or null to refuse it. */
  static @Nullable String normalize(String text) {
    Set<SqlMode> modes = listDefaultModes();
    // The other default modes stay on: they reject only what Schemalog cannot store or run.
    modes.remove(ERROR_FOR_DIVISION_BY_ZERO);
    boolean isStrict = false;
    for (String name : text.toUpperCase(Locale.ROOT).split(",", -1)) {
      switch (name) {
        case "" -> {}
        case "STRICT_TRANS_TABLES", "STRICT_ALL_TABLES" -> isStrict = true;
        case "TRADITIONAL" -> {
          isStrict = true;
          modes.add(ERROR_FOR_DIVISION_BY_ZERO);
        }
        default -> {
          if (Stream.of(values()).noneMatch(mode -> mode.name().equals(name))) {
            return null;
          }
          modes.add(valueOf(name));
        }
      }
    }
    return isStrict ? format(modes) : null;
  }

  private static Set<SqlMode> listDefaultModes() {
    return EnumSet.complementOf(EnumSet.of(PIPES_AS_CONCAT, NO_AUTO_VALUE_ON_ZERO));
  }

  private static String format(Set<SqlMode> modes) {
    return modes.stream().map(SqlMode::name).collect(Collectors.joining(","));
  }
}
