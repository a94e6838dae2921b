package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.follow.SummaryReader.Summary;
import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.schema.UnreplicatedStatement;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a replica's binary log with the primary's. A replica logs only the changes that it has
 * applied, so a filtered or skipped row or statement is missing there. Used by one thread.
 */
final class ReplicaComparison {
  /** {@code remaining} has {@code first} and the transactions that the replica logged after it. */
  private record Difference(Gtid first, GtidSet remaining) {}

  /** {@code gtid} gives a removed column's name to a new column, or else to a renamed one. */
  private record NameReuse(Gtid gtid, boolean isAddition) {}

  @FunctionalInterface
  private interface SummaryPredicate {
    boolean test(Summary expected, Summary actual)
        throws IOException, SQLException, UnfollowableException;
  }

  private final TailerContext context;
  private final int replica;
  private final String replicaUuid;
  private final int source;
  private final String database;
  private final ServerFacts facts;
  private boolean readsValues;

  ReplicaComparison(TailerContext context, int replica, String replicaUuid, int source) {
    this.replicaUuid = replicaUuid;
    this.context = context;
    this.replica = replica;
    this.source = source;
    this.database = context.shard().getDatabase();
    this.facts = new ServerFacts(context.shard().getConnector(source, TailSession.SILENCE_TIMEOUT));
  }

  /**
   * Passes each of {@code selected} to {@code onVerified}, up to the first that differs. Returns
   * that one and the later ones. Both binary logs must have all of {@code selected}.
   */
  GtidSet compareTransactions(
      GtidSet selected, Consumer<Gtid> onVerified, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    Difference difference = findDifference(selected, this::hasSameChanges, onVerified, isCancelled);
    return difference == null ? GtidSet.EMPTY : difference.remaining();
  }

  /**
   * Returns null if {@code isAcceptable} holds for the source's and the replica's summary of each
   * of {@code selected}.
   */
  private @Nullable Difference findDifference(
      GtidSet selected,
      SummaryPredicate isAcceptable,
      Consumer<Gtid> onVerified,
      BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    GtidSet remaining = selected;
    // Two servers can log concurrent transactions in different orders.
    Map<Gtid, Summary> unmatched = new HashMap<>();
    try (SummaryReader sourceLog =
            new SummaryReader(context.openSession(source), facts, database, selected, isCancelled);
        SummaryReader replicaLog =
            new SummaryReader(
                context.openSession(replica), facts, database, selected, isCancelled)) {
      sourceLog.setReadsValues(readsValues);
      replicaLog.setReadsValues(readsValues);
      while (!remaining.isEmpty()) {
        Summary actual = replicaLog.readSummary();
        Gtid gtid = actual.header().gtid();
        Summary expected;
        while ((expected = unmatched.remove(gtid)) == null) {
          Summary next = sourceLog.readSummary();
          unmatched.put(next.header().gtid(), next);
        }
        if (!isAcceptable.test(expected, actual)) {
          return new Difference(gtid, remaining);
        }
        onVerified.accept(gtid);
        remaining = remaining.remove(gtid);
      }
    }
    return null;
  }

  /**
   * Returns transactions of {@code selected} because of which a table that still exists has other
   * rows on the replica. Skipped DDL does not count: operators often apply it to each server
   * separately.
   */
  GtidSet findDivergent(GtidSet selected, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    Map<String, Gtid> incompleteTables = new HashMap<>();
    Difference errant =
        findDifference(
            selected,
            (expected, actual) -> {
              if (!isOtherFormat(expected, actual)) {
                actual
                    .listIncompleteTables(expected)
                    .forEach(table -> incompleteTables.putIfAbsent(table, actual.header().gtid()));
              }
              renameTables(incompleteTables, expected);
              recordSeparateDdl(expected, actual);
              return !isInjected(expected, actual) || !mayChangeRows(actual);
            },
            _ -> {},
            isCancelled);
    return Stream.concat(
            incompleteTables.values().stream(), Stream.ofNullable(errant).map(Difference::first))
        .reduce(GtidSet.EMPTY, GtidSet::add, GtidSet::addAll);
  }

  /** Returns those of the replica's own transactions {@code errant} that change no rows. */
  GtidSet selectHarmless(GtidSet errant, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    GtidSet harmless = GtidSet.EMPTY;
    try (SummaryReader log =
        new SummaryReader(context.openSession(replica), facts, database, errant, isCancelled)) {
      for (GtidSet unread = errant; !unread.isEmpty(); ) {
        Summary summary = log.readSummary();
        unread = unread.remove(summary.header().gtid());
        recordSeparateDdl(summary);
        harmless = mayChangeRows(summary) ? harmless : harmless.add(summary.header().gtid());
      }
    }
    return harmless;
  }

  /**
   * Returns, by the table's last name and the column, the first of {@code selected} that the
   * replica has misapplied.
   */
  Map<String, Map<String, Gtid>> findMisapplied(GtidSet selected, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    Map<String, Map<String, Gtid>> tables = new HashMap<>();
    readsValues = true;
    var _ =
        findDifference(
            selected,
            (expected, actual) -> {
              for (String table : expected.values().keySet()) {
                for (String column : actual.listMisappliedColumns(expected, table)) {
                  tables
                      .computeIfAbsent(table, _ -> new HashMap<>())
                      .putIfAbsent(column, actual.header().gtid());
                }
              }
              renameTables(tables, expected);
              return true;
            },
            _ -> {},
            isCancelled);
    return tables;
  }

  /** {@code summary} has a statement that only one of the two servers has logged. */
  private void recordSeparateDdl(Summary summary) {
    LoggedStatement statement = findStatement(summary);
    if (statement == null) {
      return;
    }
    UnreplicatedStatement ddl = new UnreplicatedStatement(statement, context.history().get());
    ServerRecords records = context.monitor().getRecords();
    Gtid gtid = summary.header().gtid();
    String table = ddl.findRearrangedTable();
    if (ddl.addsVolatileColumn()) {
      recordDivergent(gtid);
    } else if (table != null) {
      records.addRearrangedTable(new ServerRecords.RearrangedTable(replicaUuid, table, gtid));
    }
  }

  private void recordSeparateDdl(Summary expected, Summary actual) {
    if ((expected.statement() == null) != (actual.statement() == null)) {
      recordSeparateDdl(expected.statement() == null ? actual : expected);
    }
  }

  /** Applies the renames and drops of {@code summary} to the keys of {@code tables}. */
  private <T> void renameTables(Map<String, T> tables, Summary summary) {
    LoggedStatement statement = tables.isEmpty() ? null : findStatement(summary);
    if (statement != null && statement.changesExistingTables()) {
      Map<String, T> before = Map.copyOf(tables);
      tables.clear();
      before.forEach((table, gtid) -> {
        String name = LoggedStatement.findNameAfter(table, List.of(statement));
        if (name != null) {
          tables.put(name, gtid);
        }
      });
    }
  }

  private @Nullable LoggedStatement findStatement(Summary summary) {
    QueryEvent event = summary.statement();
    return event == null || MemoryTruncations.isImplicitTruncation(event)
        ? null
        : new LoggedStatement(database, summary.header().gtid(), event, facts);
  }

  /** Returns whether one server has logged as rows what the other has logged as a statement. */
  private static boolean isOtherFormat(Summary expected, Summary actual) {
    return expected.header().commitMicros() == actual.header().commitMicros()
        && (expected.statement() == null
            ? actual.statement() != null
            : actual.statement() == null && !actual.rowCounts().isEmpty());
  }

  /**
   * Returns whether {@code gtid} is DDL that only one server has logged, and whose effect both
   * have.
   */
  boolean isAppliedSeparately(Gtid gtid) throws IOException, SQLException, UnfollowableException {
    return findDifference(
            GtidSet.EMPTY.add(gtid),
            (expected, actual) ->
                isInjected(expected, actual)
                    ? isErrantEffectShared(expected, actual)
                    : isAppliedSeparately(expected, actual),
            _ -> {},
            Thread.currentThread()::isInterrupted)
        == null;
  }

  private boolean isAppliedSeparately(Summary expected, Summary actual)
      throws IOException, SQLException, UnfollowableException {
    LoggedStatement statement = findStatement(expected);
    if (statement == null
        || actual.statement() != null
        || !expected.rowCounts().isEmpty()
        || !actual.rowCounts().isEmpty()) {
      return false;
    }
    try (MysqlSession sourceSession = context.openSession(source);
        MysqlSession replicaSession = context.openSession(replica)) {
      UnreplicatedStatement ddl = new UnreplicatedStatement(statement, context.history().get());
      if (!ddl.isAppliedSeparately(
          database,
          sourceSession,
          replicaSession,
          /* isDeliberate= */ !actual.header().isReplicated())) {
        return false;
      }
      if (mayKeepOldValues(ddl, actual.header().gtid(), sourceSession, replicaSession)) {
        recordDivergent(actual.header().gtid());
      } else {
        context.monitor().getRecords().addSeparateDdl(replicaUuid, actual.header().gtid());
      }
      return true;
    }
  }

  /** Equal definitions do not show whether the replica has replaced a column with a new one. */
  private boolean mayKeepOldValues(
      UnreplicatedStatement skipped,
      Gtid gtid,
      MysqlSession sourceSession,
      MysqlSession replicaSession)
      throws IOException, SQLException, UnfollowableException {
    for (String column : skipped.listRemovedColumns(database, replicaSession)) {
      NameReuse reuse =
          findNameReuse(skipped, column, sourceSession.queryExecutedSet().selectFrom(gtid));
      if (reuse != null
          && reuse.isAddition()
          && !hasLoggedStatement(replicaSession, reuse.gtid())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the first of the source's transactions {@code selected} that names {@code column}
   * again, or null.
   */
  private @Nullable NameReuse findNameReuse(
      UnreplicatedStatement removal, String column, GtidSet selected)
      throws IOException, SQLException, UnfollowableException {
    try (SummaryReader log = openLog(source, selected)) {
      for (GtidSet unread = selected; !unread.isEmpty(); ) {
        Summary summary = log.readSummary();
        unread = unread.remove(summary.header().gtid());
        LoggedStatement statement = findStatement(summary);
        TableClause clause =
            statement == null
                ? null
                : new UnreplicatedStatement(statement, removal.history())
                    .findNameReuse(removal, column);
        if (clause != null) {
          return new NameReuse(summary.header().gtid(), clause instanceof TableClause.AddColumn);
        }
      }
    }
    return null;
  }

  private boolean hasLoggedStatement(MysqlSession replicaSession, Gtid gtid)
      throws IOException, SQLException, UnfollowableException {
    if (!replicaSession.queryExecutedSet().contains(gtid)) {
      return false;
    }
    try (SummaryReader log = openLog(replica, GtidSet.EMPTY.add(gtid))) {
      return log.readSummary().statement() != null;
    }
  }

  private SummaryReader openLog(int server, GtidSet selected) throws SQLException {
    return new SummaryReader(
        context.openSession(server),
        facts,
        database,
        selected,
        Thread.currentThread()::isInterrupted);
  }

  private boolean isErrantEffectShared(Summary empty, Summary errant)
      throws IOException, SQLException, UnfollowableException {
    if (mayChangeRows(errant)) {
      return false;
    }
    try (MysqlSession sourceSession = context.openSession(source);
        MysqlSession replicaSession = context.openSession(replica)) {
      return MemoryTruncations.isLossless(
              errant.statement(),
              replicaSession,
              sourceSession,
              context.shard().getConnector(source, TailSession.SILENCE_TIMEOUT))
          || isAppliedSeparately(/* expected= */ errant, /* actual= */ empty);
    }
  }

  private void recordDivergent(Gtid gtid) {
    context
        .monitor()
        .getRecords()
        .updateRecord(replicaUuid, record -> record.addDivergent(GtidSet.EMPTY.add(gtid)));
  }

  /** Returns whether {@code expected} is an empty transaction for the errant {@code actual}. */
  private static boolean isInjected(Summary expected, Summary actual) {
    return (!actual.header().isReplicated()
            || expected.header().commitMicros() != actual.header().commitMicros())
        && expected.rowCounts().isEmpty()
        && expected.statement() == null;
  }

  private boolean mayChangeRows(Summary summary) {
    LoggedStatement statement = findStatement(summary);
    return summary.rowCounts().keySet().stream().anyMatch(this::isCurrentTable)
        || (statement != null
            && new UnreplicatedStatement(statement, context.history().get()).mayChangeRows());
  }

  private boolean isCurrentTable(String table) {
    return context.history().get().findCurrent(table) != null;
  }

  private boolean hasSameChanges(Summary expected, Summary actual)
      throws IOException, SQLException, UnfollowableException {
    recordSeparateDdl(expected, actual);
    if (isInjected(expected, actual)) {
      // The replica can lose nothing of an empty transaction, so saving need not wait.
      if (mayChangeRows(actual)) {
        recordDivergent(actual.header().gtid());
      }
      return true;
    }
    return (expected.header().commitMicros() == actual.header().commitMicros()
            && expected.rowCounts().keySet().equals(actual.rowCounts().keySet())
            && actual.listIncompleteTables(expected).isEmpty()
            && (expected.statement() == null) == (actual.statement() == null))
        || (!mayChangeDatabase(expected) && !mayChangeDatabase(actual))
        || isOtherFormat(expected, actual)
        || isAppliedSeparately(expected, actual);
  }

  private boolean mayChangeDatabase(Summary summary) {
    QueryEvent statement = summary.statement();
    return !summary.rowCounts().isEmpty()
        || (statement != null
            && (database.equalsIgnoreCase(statement.database())
                || Pattern.compile("(?iU)(?<!\\w)" + Pattern.quote(database) + "[`\"]?\\s*\\.")
                    .matcher(new String(statement.text(), UTF_8))
                    .find())
            && new LoggedStatement(database, summary.header().gtid(), statement, facts).isDdl());
  }
}
