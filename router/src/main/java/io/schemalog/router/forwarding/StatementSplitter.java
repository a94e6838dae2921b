package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the statements of one packet in turn, since each can change how the next is read. */
public final class StatementSplitter {
  private final byte[] sql;
  private final String text;
  private final int end;
  private int offset;

  private StatementSplitter(byte[] sql, int end) {
    this.sql = sql;
    this.text = new String(sql, 0, end, ISO_8859_1);
    this.end = end;
  }

  /** Returns null if {@code sql} has no semicolon before its end. */
  public static @Nullable StatementSplitter findSplitter(byte[] sql) {
    int end = sql.length;
    while (end > 0 && (sql[end - 1] == ';' || isSpace(sql[end - 1]))) {
      end--;
    }
    for (int index = 0; index < end; index++) {
      if (sql[index] == ';') {
        return new StatementSplitter(sql, end);
      }
    }
    return null;
  }

  public boolean hasNext() {
    return offset < end;
  }

  /** Throws error 1064 for an unterminated literal or comment. */
  public byte[] readStatement(SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(text);
    lexer.seekTo(offset);
    Token token = lexer.readToken();
    boolean mayHaveBody = token.matches("CREATE");
    while (token.kind() != Token.Kind.END && !token.matches(";")) {
      token = lexer.readToken();
      mayHaveBody &= !token.matches("TABLE") && !token.matches("INDEX");
      // The semicolons of a stored program's body end nothing.
      if (mayHaveBody
          && Stream.of("EVENT", "FUNCTION", "PROCEDURE", "TRIGGER").anyMatch(token::matches)) {
        token = new Token(Token.Kind.END, "", end, end);
      }
    }
    byte[] statement = Arrays.copyOfRange(sql, offset, token.start());
    offset = token.end();
    return statement;
  }

  private static boolean isSpace(byte character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }
}
