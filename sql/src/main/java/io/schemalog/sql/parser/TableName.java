package io.schemalog.sql.parser;

import org.jspecify.annotations.Nullable;

/** A table name as written, with its database if it was qualified. */
public record TableName(@Nullable String database, String name) {
  /**
   * Returns {@code name} as {@code lower_case_table_names} stores it. MySQL maps each character
   * alone, unlike {@link String#toLowerCase}, which differs for a dotted I and a final sigma.
   */
  public static String foldCase(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = Character.toLowerCase(characters[index]);
    }
    return new String(characters);
  }
}
