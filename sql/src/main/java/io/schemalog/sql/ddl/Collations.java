package io.schemalog.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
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

/** MySQL 8.4's character sets and collations, and how a pair of them is resolved. */
final class Collations {
  static final Collation BINARY = new Collation("binary");

  /** For each character set its collations, the default first. */
  private static final Map<String, List<Collation>> BY_CHARACTER_SET = loadCollations();

  private Collations() {}

  /** The collation for the clauses that were written, or {@code inherited} if there were none. */
  static Collation resolveCollation(
      @Nullable String characterSet,
      @Nullable String collationName,
      Collation inherited,
      DdlRules rules) {
    Collation characterSetDefault =
        characterSet == null ? inherited : getDefaultCollation(characterSet, rules);
    if (collationName == null) {
      return characterSetDefault;
    }
    Collation collation = new Collation(normalizeName(collationName));
    if (!BY_CHARACTER_SET.getOrDefault(collation.charset(), List.of()).contains(collation)) {
      throw DdlErrors.create(SqlError.UNKNOWN_COLLATION, "Unknown collation: '%s'", collationName);
    }
    if (characterSet != null && !collation.charset().equals(characterSetDefault.charset())) {
      throw DdlErrors.create(
          SqlError.COLLATION_CHARSET_MISMATCH,
          "COLLATION '%s' is not valid for CHARACTER SET '%s'",
          collation.name(),
          characterSetDefault.charset());
    }
    return collation;
  }

  /** The collation that the column attribute {@code BINARY} selects. */
  static Collation getBinaryCollation(Collation collation) {
    return collation.equals(BINARY) ? BINARY : new Collation(collation.charset() + "_bin");
  }

  private static Collation getDefaultCollation(String characterSet, DdlRules rules) {
    String name = normalizeName(characterSet);
    List<Collation> collations = BY_CHARACTER_SET.get(name);
    if (collations == null) {
      throw DdlErrors.create(
          SqlError.UNKNOWN_CHARACTER_SET, "Unknown character set: '%s'", characterSet);
    }
    Collation preferred = rules.getUtf8mb4Collation();
    return name.equals(preferred.charset()) ? preferred : collations.getFirst();
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceFirst("^utf8(?=_|$)", "utf8mb3");
  }

  private static Map<String, List<Collation>> loadCollations() {
    InputStream resource = requireNonNull(Collations.class.getResourceAsStream("collations.txt"));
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
