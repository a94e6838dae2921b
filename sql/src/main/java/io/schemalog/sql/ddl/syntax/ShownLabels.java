package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import java.util.Set;

/** {@code SHOW CREATE TABLE} has "?" for each supplementary character of an ENUM or SET label. */
public final class ShownLabels {
  private static final Set<String> SUPPLEMENTARY_CHARSETS =
      Set.of("utf8mb4", "utf16", "utf16le", "utf32", "gb18030", "binary");

  private ShownLabels() {}

  public static String formatLabel(String label) {
    return label.replaceAll("[^\\x{0}-\\x{FFFF}]", "?");
  }

  /** Returns whether a label of {@code type} may have "?" where MySQL has another character. */
  public static boolean mayBeLossy(ColumnType type) {
    Collation collation = type.collation();
    return collation != null
        && SUPPLEMENTARY_CHARSETS.contains(collation.charset())
        && type.labels().stream().anyMatch(label -> label.contains("?"));
  }
}
