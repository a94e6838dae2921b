package io.schemalog.sql.ddl.text;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * The options that tie a table to files or tables outside itself: {@code TABLESPACE}, {@code DATA
 * DIRECTORY}, {@code INDEX DIRECTORY} and {@code UNION}.
 */
public final class StorageLocations {
  private StorageLocations() {}

  /** Returns a statement, or the options of one, without those options and without comments. */
  public static String remove(String sql) {
    return filterOptions(sql, /* keepsBuiltInTablespaces= */ false);
  }

  /** Returns whether {@code options} need no more privileges, and nothing else on the server. */
  public static boolean arePortable(String options) {
    return filterOptions(options, /* keepsBuiltInTablespaces= */ true).equals(options);
  }

  private static String filterOptions(String sql, boolean keepsBuiltInTablespaces) {
    if (sql.isEmpty()) {
      return sql;
    }
    TokenCursor cursor = new TokenCursor(sql);
    List<Token> tokens = new ArrayList<>();
    for (int depth = 0; !cursor.isAtEnd(); ) {
      int valueDistance = cursor.peekToken(1).matches("=") ? 2 : 1;
      // In a list of columns, "tablespace" can be a name.
      boolean isTablespace =
          cursor.isAt("TABLESPACE")
              && (depth == 0 || valueDistance == 2)
              && !(keepsBuiltInTablespaces
                  && cursor.peekToken(valueDistance).value().startsWith("innodb_"));
      if (cursor.accept("DATA", "DIRECTORY")
          || cursor.accept("INDEX", "DIRECTORY")
          || (depth == 0 && cursor.accept("UNION"))
          || (isTablespace && cursor.accept("TABLESPACE"))) {
        cursor.accept("=");
        cursor.readTerm();
      } else {
        Token token = cursor.readToken();
        depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
        tokens.add(token);
      }
    }
    return cursor.formatTokens(tokens);
  }
}
