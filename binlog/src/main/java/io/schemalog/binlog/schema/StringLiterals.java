package io.schemalog.binlog.schema;

import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.HexFormat;

/**
 * Rewrites the literals of a decoded statement whose values depend on the session's character sets.
 */
final class StringLiterals {
  private StringLiterals() {}

  /**
   * A literal with an introducer keeps the bytes that it had in {@code clientCharset}, so it
   * becomes hexadecimal. Any other loses the characters that the connection's character set lacks.
   */
  static String rewriteLiterals(String sql, String clientCharset, LoggedSession session) {
    String connectionCharset = session.dialect().characterSet();
    if (CharacterSets.canEncode(sql, "ascii")
        || (clientCharset.equals(connectionCharset) && clientCharset.startsWith("utf8"))) {
      return sql;
    }
    StringBuilder result = new StringBuilder();
    TokenCursor cursor = new TokenCursor(sql, session.dialect());
    int copiedLength = 0;
    for (Token previous = cursor.readToken(); !cursor.isAtEnd(); ) {
      Token token = cursor.readToken();
      if (token.kind() == Token.Kind.STRING && !CharacterSets.canEncode(token.value(), "ascii")) {
        String text = sql.substring(token.start(), token.end());
        boolean isNational = cursor.isNationalString(token);
        if (!cursor.isAt(Token.Kind.STRING)
            && (isNational
                || (previous.kind() == Token.Kind.WORD
                    && KnownCollations.findIntroducedCharacterSet(previous.value()) != null))) {
          text =
              "%s X'%s'"
                  .formatted(
                      isNational ? "_utf8mb3" : "",
                      HexFormat.of()
                          .formatHex(session.server().encodeText(token.value(), clientCharset)));
        } else if (!clientCharset.equals(connectionCharset)
            && !previous.matches("COMMENT")
            && !connectionCharset.equals("binary")
            && !connectionCharset.equals("utf8mb4")) {
          text = session.server().storeText(text, connectionCharset);
        }
        result.append(sql, copiedLength, token.start()).append(text);
        copiedLength = token.end();
      }
      previous = token.matches("=") ? previous : token;
    }
    return result.append(sql, copiedLength, sql.length()).toString();
  }
}
