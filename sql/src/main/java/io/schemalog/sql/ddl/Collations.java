package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.sql.parser.KnownCollations;
import org.jspecify.annotations.Nullable;

/** How the clauses of a table or a column select its collation. */
public final class Collations {
  static final Collation BINARY = Collation.BINARY;

  private Collations() {}

  /** The collation for the clauses that were written, or {@code inherited} if there were none. */
  public static Collation resolveCollation(
      @Nullable String characterSet,
      @Nullable String collationName,
      Collation inherited,
      DdlRules rules) {
    if (characterSet == null) {
      return collationName == null ? inherited : KnownCollations.getCollation(collationName);
    }
    if (collationName != null) {
      return KnownCollations.getCollation(collationName, characterSet);
    }
    Collation collation = KnownCollations.getDefaultCollation(characterSet);
    return collation.isUtf8mb4() ? rules.getUtf8mb4Collation() : collation;
  }

  /** The collation that the column attribute {@code BINARY} selects. */
  static Collation getBinaryCollation(Collation collation) {
    return collation.equals(BINARY) ? BINARY : new Collation(collation.charset() + "_bin");
  }
}
