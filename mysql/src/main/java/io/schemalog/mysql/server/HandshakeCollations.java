package io.schemalog.mysql.server;

import io.schemalog.catalog.Collation;
import java.util.List;

/** The collations that a handshake can name by their one-byte ids. */
final class HandshakeCollations {
  private static final int FIRST_UTF8MB3_UCA_ID = 192;
  private static final int FIRST_UTF8MB4_UCA_ID = 224;

  /** The variants that have consecutive ids from either of those. */
  private static final List<String> UCA_VARIANTS =
      List.of(
          """
          unicode icelandic latvian romanian slovenian polish estonian spanish swedish turkish \
          czech danish lithuanian slovak spanish2 roman persian esperanto hungarian sinhala \
          german2 croatian unicode_520 vietnamese\
          """
              .split(" "));

  private HandshakeCollations() {}

  /** Returns the collation {@code id}, or throws error 1115 if connections cannot have it. */
  static Collation getCollation(int id) {
    int variant = id - (id >= FIRST_UTF8MB4_UCA_ID ? FIRST_UTF8MB4_UCA_ID : FIRST_UTF8MB3_UCA_ID);
    if (variant >= 0 && variant < UCA_VARIANTS.size()) {
      String prefix = id >= FIRST_UTF8MB4_UCA_ID ? "utf8mb4_" : "utf8mb3_";
      return new Collation(prefix + UCA_VARIANTS.get(variant) + "_ci");
    }
    return new Collation(
        switch (id) {
          case 0, 255 -> Collation.SERVER_DEFAULT.name();
          case 5 -> "latin1_german1_ci";
          case 8 -> "latin1_swedish_ci";
          case 11 -> "ascii_general_ci";
          case 15 -> "latin1_danish_ci";
          case 31 -> "latin1_german2_ci";
          case 33 -> "utf8mb3_general_ci";
          case 45 -> "utf8mb4_general_ci";
          case 46 -> "utf8mb4_bin";
          case 47 -> "latin1_bin";
          case 48 -> "latin1_general_ci";
          case 49 -> "latin1_general_cs";
          case 63 -> "binary";
          case 65 -> "ascii_bin";
          case 76 -> "utf8mb3_tolower_ci";
          case 83 -> "utf8mb3_bin";
          case 94 -> "latin1_spanish_ci";
          case 223 -> "utf8mb3_general_mysql500_ci";
          default ->
              throw CharacterSet.createUnsupportedError("the character set of collation " + id);
        });
  }
}
