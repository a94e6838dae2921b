package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write in statement format to a table of another database can have changed
 * tracked rows.
 */
record ForeignWrites(String database, TableNames names, ServerFacts server) {
  private static final String MAY_WRITE = "binlog_format must be ROW in every session";

  /**
   * Returns why a write in statement format may have changed a tracked table, or null.
   *
   * @param accessedDatabases includes those that triggers, views and functions use, and does not
   *     tell reads from writes
   */
  @Nullable String findTrackedWrite(
      List<String> accessedDatabases,
      Supplier<TokenCursor> tokens,
      SchemaHistory history,
      LogLookahead lookahead) {
    if (!accessedDatabases.isEmpty()
        && accessedDatabases.stream()
            .noneMatch(name -> name.isEmpty() || names.isTrackedDatabase(name))) {
      return null;
    }
    TableName target = findInsertTarget(tokens.get(), history);
    String other = target == null ? null : target.database();
    if (target == null || other == null) {
      return MAY_WRITE;
    }
    List<String> grants =
        server.query(session -> ServerRequirements.findTriggerGrants(session, other));
    if (!grants.isEmpty()) {
      return "a trigger of %s.%s could change tracked tables; to exclude that, run %s"
          .formatted(other, target.name(), String.join("; ", grants));
    }
    return hasOwnRows(other, target.name())
            && server
                .queryRows(
                    "SELECT 1 FROM information_schema.triggers WHERE event_object_schema = ? AND event_object_table = ?",
                    other,
                    target.name())
                .isEmpty()
            && !lookahead.mayHaveRemovedObject(other)
        ? null
        : MAY_WRITE;
  }

  /** Returns false for a view, and for a table that the account cannot see. */
  private boolean hasOwnRows(String otherDatabase, String table) {
    return !server
        .queryRows(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ?  AND table_type = 'BASE TABLE'",
            otherDatabase,
            table)
        .isEmpty();
  }

  /**
   * Returns the table of an {@code INSERT} or {@code REPLACE} that uses no view or stored function,
   * or null.
   */
  private @Nullable TableName findInsertTarget(TokenCursor cursor, SchemaHistory history) {
    if (!cursor.acceptAny("INSERT", "REPLACE")) {
      return null;
    }
    cursor.acceptAny("LOW_PRIORITY", "DELAYED", "HIGH_PRIORITY");
    cursor.accept("IGNORE");
    cursor.accept("INTO");
    TableName target = names.normalizeName(cursor.readTableName());
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      if (token.matches("FROM")) {
        if (!cursor.isAtIdentifier()
            || history.findCurrent(names.mapName(cursor.readTableName()).name()) == null) {
          return null;
        }
        if (cursor.accept("FORCE", "INDEX")) {
          cursor.readParenthesizedTokens();
        }
        if (!cursor.isAtEnd() && !cursor.isAtAny("WHERE", "GROUP", "ORDER", "LIMIT")) {
          return null;
        }
      } else if (token.matches("TABLE")
          || (token.matches(".") && cursor.peekToken(1).matches("("))
          || (cursor.isAt("(")
              && token.kind() != Token.Kind.SYMBOL
              && !isBuiltIn(token, cursor.peekToken(0)))) {
        return null;
      }
    }
    return target;
  }

  /**
   * Returns whether {@code name} is a keyword or built-in function. A space after it can decide
   * that.
   */
  private boolean isBuiltIn(Token name, Token parenthesis) {
    return name.kind() == Token.Kind.WORD
        && server.isBuiltInCall(name.value() + (name.end() == parenthesis.start() ? "()" : " ()"));
  }
}
