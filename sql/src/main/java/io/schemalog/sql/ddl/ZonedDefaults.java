package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.util.regex.Pattern;

/** Makes generated DDL, whose TIMESTAMP defaults are in UTC, valid in any session time zone. */
public final class ZonedDefaults {
  private static final Pattern UTC_TIME =
      Pattern.compile("(?!0000)\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(\\.\\d+)?");

  private ZonedDefaults() {}

  /**
   * Appends the offset {@code +00:00} to each literal default that {@code sql} gives a TIMESTAMP
   * column of {@code result}. {@code sql} must quote its column names.
   */
  public static String addOffsets(String sql, TableDefinition result) {
    StringBuilder zoned = new StringBuilder();
    SqlLexer lexer = new SqlLexer(sql);
    Column column = null;
    boolean followsDefault = false;
    int copiedLength = 0;
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      if (token.kind() == Token.Kind.QUOTED_IDENTIFIER) {
        column = result.findColumn(token.value());
      } else if (followsDefault
          && column != null
          && column.type().kind() == TypeKind.TIMESTAMP
          && UTC_TIME.matcher(token.value()).matches()) {
        zoned.append(sql, copiedLength, token.end() - 1).append("+00:00");
        copiedLength = token.end() - 1;
      }
      followsDefault = token.matches("DEFAULT");
    }
    return zoned.append(sql, copiedLength, sql.length()).toString();
  }
}
