package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.catalog.MergeTables;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a statement on a table of another database can have changed tracked rows. */
record ForeignWrites(String database, TableNames names, ServerFacts server) {
  private static final String MAY_WRITE = "binlog_format must be ROW in every session";

  /** A file system reads a coarser clock than MySQL. */
  private static final Duration FILE_TIME_MARGIN = Duration.ofMillis(100);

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

  /**
   * Returns a marker for each tracked table that may have been emptied as a member of {@code
   * table}.
   */
  List<TableChange> markTruncatedMembers(
      TableName table, QueryEvent event, SchemaHistory history, LogLookahead lookahead) {
    String other = requireNonNull(names.normalizeName(table).database());
    Map<String, TableVersion> members = new TreeMap<>(history.getVersionsAt(history.knownIndex()));
    members.values().removeIf(version -> !MergeTables.isMyIsamTable(version.definition()));
    if (members.isEmpty()
        || (hasOwnRows(other, table.name()) && !lookahead.mayHaveRemovedObject(other))) {
      return List.of();
    }
    List<TableChange> changes = new ArrayList<>();
    members.forEach((name, version) -> {
      if (!hasEarlierRows(name, lookahead) && !isUnmodifiedSince(name, event, lookahead)) {
        changes.add(
            new TableChange.Alter(name, version.index(), name, version.definition(), List.of())
                .markUnlogged("TRUNCATE of possible MERGE table " + other + "." + table.name()));
      }
    });
    return changes;
  }

  /** An inserted row has at least one byte. */
  private boolean hasEarlierRows(String table, LogLookahead lookahead) {
    Long rowCount =
        queryNumber(
            table,
            lookahead,
            name ->
                session ->
                    SessionServer.queryIfPresent(
                        session,
                        "SELECT COUNT(*) FROM " + SessionServer.quoteTable(database, name)));
    return rowCount != null
        && rowCount > lookahead.countInsertedBytes(lookahead.traceTable(table))
        && lookahead.isComplete();
  }

  /**
   * The {@code update_time} of a MyISAM table is that of its data file, which a truncation sets.
   */
  private boolean isUnmodifiedSince(String table, QueryEvent event, LogLookahead lookahead) {
    Long epochSecond =
        queryNumber(
            table,
            lookahead,
            name ->
                session -> {
                  session.execute("SET information_schema_stats_expiry = 0");
                  return session.queryRows(
                      "SELECT UNIX_TIMESTAMP(update_time) DIV 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ? AND engine = 'MyISAM'",
                      database,
                      name);
                });
    // The duration wraps around if the start time is ahead of this server's clock.
    return epochSecond != null
        && event.durationSeconds() <= Integer.MAX_VALUE
        && epochSecond < event.startTime().minus(FILE_TIME_MARGIN).getEpochSecond();
  }

  /**
   * Returns the value of the query that {@code queryMapper} gives for the current name of {@code
   * table}.
   */
  private @Nullable Long queryNumber(
      String table,
      LogLookahead lookahead,
      Function<String, ServerFacts.Query<List<List<String>>>> queryMapper) {
    List<List<String>> rows =
        lookahead.queryTable(
            table, TableTrace::names, (name, _) -> server.query(queryMapper.apply(name)));
    return rows == null || rows.isEmpty() || rows.getFirst().getFirst().isEmpty()
        ? null
        : Long.valueOf(rows.getFirst().getFirst());
  }

  /** Returns false for a view, a MERGE table, and a table that the account cannot see. */
  private boolean hasOwnRows(String otherDatabase, String table) {
    return !server
        .queryRows(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ? AND engine <> 'MRG_MYISAM'",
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
