package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.parser.Token;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a partition of the database may have a bound of 2^63 or more. MySQL takes such a
 * bound for a negative one, so only then can {@code REORGANIZE PARTITION} shrink a range. Confined
 * to one thread.
 */
public final class RangeBounds {
  /** What may follow {@code LESS THAN}, with each string as one quote. */
  private static final Pattern SMALL_BOUND =
      Pattern.compile(
          "(?i)MAXVALUE|\\((MAXVALUE|'|-?\\d{1,18}|(TO_DAYS|TO_SECONDS|UNIX_TIMESTAMP|YEAR)\\('\\))[,)]");

  private static final int MAX_BOUND_TOKENS = 6;

  /** Null unless all bounds are known to be small for the transactions outside this set. */
  private @Nullable GtidSet inspectedSet;

  private final String database;
  private final ServerFacts server;

  /** {@code areSmall} is what the log says of the bounds before the first followed transaction. */
  public RangeBounds(String database, ServerFacts server, boolean areSmall) {
    this.inspectedSet = areSmall ? GtidSet.EMPTY : null;
    this.database = database;
    this.server = server;
  }

  /**
   * Reads the bounds after {@code awaitedGtids}. Every later statement must be passed to {@link
   * #acceptStatement}.
   */
  public void inspectServer(String awaitedGtids) {
    boolean areSmall =
        server.query(session ->
            session.queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 2)", awaitedGtids).equals("0")
                && queryAreSmall(session, database));
    if (!areSmall) {
      inspectedSet = null;
    } else if (inspectedSet == null) {
      inspectedSet = server.query(MysqlSession::queryExecutedAndOwnedSet);
    }
  }

  static boolean queryAreSmall(MysqlSession session, String database) throws SQLException {
    return session
        .queryRows(
            "SELECT 1 FROM information_schema.partitions WHERE table_schema = ? AND partition_method LIKE 'RANGE%' AND partition_description REGEXP '^-|[0-9]{19}' LIMIT 1",
            database)
        .isEmpty();
  }

  /** Returns whether all bounds were small before the followed transaction {@code gtid}. */
  public boolean areSmallBefore(Gtid gtid) {
    return inspectedSet != null && !inspectedSet.contains(gtid);
  }

  /**
   * Inspects the server again if {@code statement}, whose effect is {@code change}, may add a large
   * bound.
   */
  public void acceptStatement(LoggedStatement statement, @Nullable SchemaChange change) {
    if (inspectedSet != null
        && statement.mayChangeTrackedTables()
        && (mayHaveLargeBound(statement)
            || (change != null && mayImportTable(statement, change)))) {
      inspectedSet = null;
      inspectServer(statement.getGtid().toString());
    }
  }

  private static boolean mayImportTable(LoggedStatement statement, SchemaChange change) {
    DdlStatement ddl = statement.findParsedDdl();
    return ddl != null
        && change.tables().stream().anyMatch(TableChange.Create.class::isInstance)
        && ddl.listTables().stream()
            .anyMatch(table -> !statement.getTableNames().isTrackedDatabase(table.database()));
  }

  private static boolean mayHaveLargeBound(LoggedStatement statement) {
    List<Token> tokens = statement.streamTokens().toList();
    return IntStream.range(2, tokens.size())
        .filter(
            index -> tokens.get(index - 2).matches("LESS") && tokens.get(index - 1).matches("THAN"))
        .mapToObj(index ->
            tokens.subList(index, tokens.size()).stream()
                .limit(MAX_BOUND_TOKENS)
                .map(token ->
                    switch (token.kind()) {
                      case STRING -> "'";
                      case HEX_DIGITS -> "x";
                      default -> token.value();
                    })
                .collect(joining()))
        .anyMatch(bound -> !SMALL_BOUND.matcher(bound).lookingAt());
  }
}
