package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.text.StorageLocations;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites table DDL so that it can name nothing outside the {@link ScratchDatabase}, and cannot
 * crash the server. Confined to one thread.
 */
final class ScratchStatements {
  private static final String PARENT_PREFIX = "`schemalog parent ";

  private final String database;

  /** The SQL of the foreign keys' parents in other databases, for which absent tables stand. */
  private final List<String> foreignParents = new ArrayList<>();

  /** A table of {@code database}, the followed one, becomes the scratch table of that name. */
  ScratchStatements(String database) {
    this.database = database;
  }

  /** Throws an {@link SqlException} unless {@code sql} is one statement of table DDL. */
  String rewriteStatement(String sql) {
    DdlStatement statement = DdlParser.parseStatement(sql);
    String text = StorageLocations.remove(sql);
    TokenCursor cursor = new TokenCursor(text);
    // The parser is not trusted here: no "." remains, so no name has a database.
    StringBuilder result = new StringBuilder();
    int offset = 0;
    Token previous = cursor.readToken();
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      if (token.kind() == Token.Kind.NUMBER
          && text.charAt(token.start()) == '.'
          && (previous.kind() == Token.Kind.QUOTED_IDENTIFIER
              || (previous.kind() == Token.Kind.WORD && previous.end() == token.start()))) {
        throw new SqlException(SqlError.ROLLOUT_STOPPED, "a name needs backticks in " + sql);
      } else if (token.matches(".") || (isName(token) && cursor.accept("."))) {
        result.append(text, offset, token.start()).append(' ');
        offset = cursor.peekToken(0).start();
        if (previous.matches("REFERENCES") && isName(token) && !token.value().equals(database)) {
          Token parent = cursor.readToken();
          result.append(addForeignParent(token.value(), parent.value()));
          offset = parent.end();
        }
      }
      previous = token;
    }
    String rewritten = result + text.substring(offset);
    return statement instanceof DdlStatement.AlterTable alter && RenameCheck.mayBeHarmful(alter)
        ? addForce(rewritten)
        : rewritten;
  }

  /** Returns whether a result of {@link #rewriteStatement} references an absent parent. */
  static boolean hasForeignParent(String rewrittenSql) {
    return rewrittenSql.contains(PARENT_PREFIX);
  }

  /** Returns {@code shownSql} with the real names of such parents. */
  String restoreParents(String shownSql) {
    String sql = shownSql;
    for (int index = 0; index < foreignParents.size(); index++) {
      sql = sql.replace(PARENT_PREFIX + index + "`", foreignParents.get(index));
    }
    return sql;
  }

  private String addForeignParent(String parentDatabase, String table) {
    foreignParents.add(quoteIdentifier(parentDatabase) + "." + quoteIdentifier(table));
    return PARENT_PREFIX + (foreignParents.size() - 1) + "`";
  }

  private static boolean isName(Token token) {
    return token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER;
  }

  /** A rebuild has none of the faults that {@link RenameCheck} describes. */
  private static String addForce(String sql) {
    int offset = new TokenCursor(sql).peekToken(2).end();
    return sql.substring(0, offset)
        + " FORCE,"
        + sql.substring(offset).replaceAll("(?i)\\bALGORITHM( ?= ?| )INSTANT\\b", "FORCE");
  }
}
