package io.schemalog.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of MySQL 8.4's character sets and collations, in any case and with their aliases. */
public final class KnownCollations {
  /** For each character set its collations, the default first. */
  private static final Map<String, List<Collation>> BY_CHARACTER_SET = loadCollations();

  private KnownCollations() {}

  public static Stream<Collation> listCollations() {
    return BY_CHARACTER_SET.values().stream().flatMap(List::stream);
  }

  /** Returns the collation {@code name}, or throws error 1273. */
  public static Collation getCollation(String name) {
    Collation collation = new Collation(normalizeName(name));
    if (!BY_CHARACTER_SET.getOrDefault(collation.charset(), List.of()).contains(collation)) {
      throw new SqlException(SqlError.UNKNOWN_COLLATION, "Unknown collation: '" + name + "'");
    }
    return collation;
  }

  /** Like {@link #getCollation(String)}, or throws error 1253 if it is of another character set. */
  public static Collation getCollation(String name, String characterSet) {
    String expected = getDefaultCollation(characterSet).charset();
    Collation collation = getCollation(name);
    if (!collation.charset().equals(expected)) {
      throw new SqlException(
          SqlError.COLLATION_CHARSET_MISMATCH,
          "COLLATION '%s' is not valid for CHARACTER SET '%s'"
              .formatted(collation.name(), expected));
    }
    return collation;
  }

  /** Returns the default collation of {@code characterSet}, or throws error 1115. */
  public static Collation getDefaultCollation(String characterSet) {
    List<Collation> collations = BY_CHARACTER_SET.get(normalizeName(characterSet));
    if (collations == null) {
      throw new SqlException(
          SqlError.UNKNOWN_CHARACTER_SET, "Unknown character set: '" + characterSet + "'");
    }
    return collations.getFirst();
  }

  /** Returns the character set that {@code word} introduces, as {@code _latin1} does, or null. */
  public static @Nullable String findIntroducedCharacterSet(String word) {
    String name = word.startsWith("_") ? normalizeName(word.substring(1)) : "";
    return BY_CHARACTER_SET.containsKey(name) ? name : null;
  }

  private static String normalizeName(String name) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    return lowerCase.equals("utf8") || lowerCase.startsWith("utf8_")
        ? "utf8mb3" + lowerCase.substring("utf8".length())
        : lowerCase;
  }

  private static Map<String, List<Collation>> loadCollations() {
    InputStream resource =
        requireNonNull(KnownCollations.class.getResourceAsStream("collations.txt"));
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(resource, UTF_8))) {
      return reader
          .lines()
          .filter(line -> !line.startsWith("#"))
          .flatMap(line -> Stream.of(line.split(" ")))
          .map(Collation::new)
          .collect(Collectors.groupingBy(Collation::charset));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
