package io.schemalog.router.forwarding;

import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.TokenCursor;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that creates, changes or removes tables, which runs as a rollout.
 *
 * @param sql spelled for MySQL's default {@code sql_mode}
 */
public record TableDdl(String sql) implements ClientStatement {
  /** {@code cursor} is at the first token of {@code text}. Throws 1235 for any other object. */
  static TableDdl parse(String text, TokenCursor cursor) {
    String verb = cursor.readToken().value();
    cursor.acceptAny("UNIQUE", "FULLTEXT", "SPATIAL");
    if (!verb.equalsIgnoreCase("TRUNCATE") && !cursor.isAtAny("TABLE", "TABLES", "INDEX")) {
      throw ForwardingParser.createRefusal(verb + " of anything but a table or an index");
    }
    if (text.indexOf('\uFFFD') >= 0) {
      throw ForwardingParser.createRefusal(
          "A schema change with bytes that are invalid in the connection's character set");
    }
    List<String> modes = listSyntaxModes(cursor.getDialect());
    if (modes.isEmpty()) {
      return new TableDdl(text);
    }
    List<ScriptStatement> statements =
        MigrationScript.parse("SET sql_mode = '" + String.join(",", modes) + "'; " + text)
            .requireOnlyTableDdl();
    if (statements.size() != 1) {
      throw cursor.createError("expected one statement");
    }
    return new TableDdl(statements.getFirst().sql());
  }

  /** Returns whether it is the DISABLE KEYS or ENABLE KEYS of a dump, which InnoDB ignores. */
  public boolean togglesKeys() {
    TokenCursor cursor = new TokenCursor(sql);
    if (!cursor.accept("ALTER", "TABLE")) {
      return false;
    }
    var _ = cursor.readTableName();
    return cursor.acceptAny("DISABLE", "ENABLE") && cursor.accept("KEYS") && cursor.isAtEnd();
  }

  /** Returns the source of a {@code CREATE TABLE ... LIKE}, or null for another statement. */
  public @Nullable String findCopiedTable() {
    TokenCursor cursor = new TokenCursor(sql);
    if (!cursor.accept("CREATE", "TABLE")) {
      return null;
    }
    cursor.accept("IF", "NOT", "EXISTS");
    var _ = cursor.readTableName();
    return cursor.accept("LIKE") || cursor.accept("(", "LIKE")
        ? cursor.readTableName().name()
        : null;
  }

  private static List<String> listSyntaxModes(SqlDialect dialect) {
    List<String> modes = new ArrayList<>();
    modes.addAll(dialect.ansiQuotes() ? List.of("ANSI_QUOTES") : List.of());
    modes.addAll(dialect.noBackslashEscapes() ? List.of("NO_BACKSLASH_ESCAPES") : List.of());
    modes.addAll(dialect.realAsFloat() ? List.of("REAL_AS_FLOAT") : List.of());
    modes.addAll(dialect.pipesAsConcat() ? List.of("PIPES_AS_CONCAT") : List.of());
    modes.addAll(dialect.highNotPrecedence() ? List.of("HIGH_NOT_PRECEDENCE") : List.of());
    return modes;
  }
}
