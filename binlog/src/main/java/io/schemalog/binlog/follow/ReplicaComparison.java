package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.follow.SummaryReader.Summary;
import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.Gtid;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares a replica's binary log with the primary's. A replica logs only the changes that it has
 * applied, so a filtered or skipped row or statement is missing there. Used by one thread.
 */
final class ReplicaComparison {
  /** {@code remaining} has {@code first} and the transactions that the replica logged after it. */
  record Difference(Gtid first, GtidSet remaining) {}

  private final TailerContext context;
  private final int replica;
  private final String replicaUuid;
  private final int source;
  private final String database;
  private final ServerFacts facts;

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
  @Nullable Difference findDifference(
      GtidSet selected,
      BiPredicate<Summary, Summary> isAcceptable,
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
   * Returns whether the replica has the source's rows of the current tables. Skipped DDL does not
   * count: operators often apply it to each server separately.
   */
  boolean hasSameRows(Summary expected, Summary actual) {
    return isInjected(expected, actual)
        ? !mayChangeRows(actual)
        : actual.listIncompleteTables(expected).stream().noneMatch(this::isCurrentTable);
  }

  /**
   * Returns whether {@code expected} is an empty transaction for the replica's own {@code actual}.
   */
  private static boolean isInjected(Summary expected, Summary actual) {
    return !actual.header().isReplicated()
        && expected.rowCounts().isEmpty()
        && expected.statement() == null;
  }

  private boolean mayChangeRows(Summary summary) {
    QueryEvent statement = summary.statement();
    return summary.rowCounts().keySet().stream().anyMatch(this::isCurrentTable)
        || (statement != null
            && !MemoryTruncations.isImplicitTruncation(statement)
            && new LoggedStatement(database, summary.header().gtid(), statement, facts)
                .mayChangeRows(context.history().get()));
  }

  private boolean isCurrentTable(String table) {
    return context.history().get().findCurrent(table) != null;
  }

  private boolean hasSameChanges(Summary expected, Summary actual) {
    if (isInjected(expected, actual)) {
      // The replica can lose nothing of an empty transaction, so saving need not wait.
      if (mayChangeRows(actual)) {
        context
            .monitor()
            .getRecords()
            .updateRecord(
                replicaUuid,
                record -> record.addDivergent(GtidSet.EMPTY.add(actual.header().gtid())));
      }
      return true;
    }
    return (expected.header().commitMicros() == actual.header().commitMicros()
            && expected.rowCounts().keySet().equals(actual.rowCounts().keySet())
            && actual.listIncompleteTables(expected).isEmpty()
            && (expected.statement() == null) == (actual.statement() == null))
        || (!mayChangeDatabase(expected) && !mayChangeDatabase(actual));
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
