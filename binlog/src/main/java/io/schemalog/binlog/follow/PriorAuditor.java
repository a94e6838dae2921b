package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves one server's {@link ServerRecord#prior} transactions and rearranged tables. Runs on a
 * thread of its own, since that can take long, and saving waits for the comparisons of {@link
 * ServerAuditor}.
 */
final class PriorAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(PriorAuditor.class);

  /**
   * For each originating server. Bounds the delay of the first snapshot if no filter is evident.
   */
  private static final long MAX_TRANSACTION_COUNT = 1_000_000;

  /** A repeated comparison is followed by a pause of this many times its duration. */
  private static final int IDLE_FACTOR = 10;

  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

  @FunctionalInterface
  private interface Search {
    GtidSet findDivergent(
        ReplicaComparison comparison, GtidSet selected, BooleanSupplier isCancelled)
        throws IOException, SQLException, UnfollowableException;
  }

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;
  private GtidSet comparedSet = GtidSet.EMPTY;
  private Deadline comparisonDue = Deadline.after(Duration.ZERO);

  PriorAuditor(TailerContext context, int server) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.server = server;
  }

  void auditUntilInterrupted() {
    ServerAuditor.repeatAudit(context, server, this::resolveUncompared);
  }

  private void resolveUncompared() throws IOException, SQLException {
    VerifiedSource source = context.progress().getVerifiedSource();
    ServerState state = context.monitor().getTopology().findState(server);
    if (source == null || state == null || context.applied().get().state() == null) {
      return;
    }
    GtidSet uncompared = records.getRecord(state.uuid()).prior();
    if (!uncompared.isEmpty()) {
      // These can be compared only once the primary has their GTIDs.
      GtidSet errant =
          uncompared
              .intersect(state.getOwnTransactions())
              .subtract(context.applied().get().getSavedSet());
      GtidSet divergent =
          server == source.server()
              ? GtidSet.EMPTY
              : findDivergent(state.uuid(), uncompared, source, ReplicaComparison::findDivergent);
      records.updateRecord(
          state.uuid(),
          record -> record.withPrior(GtidSet.EMPTY).addDivergent(divergent).addUnverified(errant));
    }
    resolveRearranged(state, source);
  }

  /**
   * Compares the server's rows, before they are purged, until its rearranged tables fit the
   * primary's.
   */
  private void resolveRearranged(ServerState state, VerifiedSource source)
      throws IOException, SQLException {
    List<ServerRecords.RearrangedTable> tables = records.listRearrangedTables(state.uuid());
    if (tables.isEmpty() || server == source.server()) {
      records.removeRearrangedTables(tables);
      comparedSet = GtidSet.EMPTY;
      return;
    } else if (!comparisonDue.hasPassed()) {
      return;
    }
    long startNanos = System.nanoTime();
    ServerColumns columns = new ServerColumns(context, source.server());
    boolean isFitting = true;
    for (ServerRecords.RearrangedTable table : tables) {
      isFitting &= columns.isAppliedCorrectly(table.table(), new ServerColumns(context, server));
      // The two servers may have logged it far apart, as they may an errant transaction.
      comparedSet = comparedSet.add(table.gtid());
    }
    GtidSet executed = waitForPrimarySet(source);
    GtidSet divergent =
        findDivergent(
            state.uuid(),
            executed.subtract(comparedSet).subtract(state.getOwnTransactions()),
            source,
            (comparison, selected, isCancelled) ->
                columns.selectStored(comparison.findMisapplied(selected, isCancelled)));
    records.updateRecord(state.uuid(), record -> record.addDivergent(divergent));
    comparedSet = executed;
    if (isFitting || !divergent.isEmpty()) {
      records.removeRearrangedTables(tables);
    } else {
      comparisonDue =
          Deadline.after(
              Duration.ofNanos(
                  Math.min(
                      IDLE_FACTOR * (System.nanoTime() - startNanos), MAX_IDLE_TIME.toNanos())));
    }
  }

  private GtidSet waitForPrimarySet(VerifiedSource source) throws IOException, SQLException {
    try (MysqlSession replica = context.openSession(server);
        MysqlSession primary = context.openSession(source.server())) {
      GtidSet executed = primary.queryExecutedSet();
      if (!replica
          .queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 2)", executed.toString())
          .equals("0")) {
        throw new IOException("it lags behind");
      }
      return executed;
    }
  }

  /** Returns those of {@code uncompared} because of which the server has other rows. */
  private GtidSet findDivergent(
      String uuid, GtidSet uncompared, VerifiedSource source, Search search)
      throws IOException, SQLException {
    GtidSet selected = selectComparable(uncompared, source);
    if (selected.isEmpty()) {
      return selected;
    }
    try {
      return search.findDivergent(
          new ReplicaComparison(context, server, uuid, source.server()),
          selected,
          () -> Thread.currentThread().isInterrupted() || !context.isFollowed(source));
    } catch (UnfollowableException | MalformedDataException failure) {
      if (!selectComparable(uncompared, source).equals(selected)) {
        throw new IOException("a binary log was purged during the comparison", failure);
      }
      // These files may predate the required settings, such as gtid_mode.
      LOG.warn(
          "cannot compare the transactions {} of {}: {}",
          selected,
          context.shard().getAddress(server),
          failure.getMessage());
      return GtidSet.EMPTY;
    }
  }

  private GtidSet selectComparable(GtidSet uncompared, VerifiedSource source) throws SQLException {
    try (MysqlSession replica = context.openSession(server);
        MysqlSession primary = context.openSession(source.server())) {
      GtidSet retained = uncompared;
      for (MysqlSession session : List.of(replica, primary)) {
        retained =
            retained.intersect(session.queryExecutedSet()).subtract(session.queryPurgedSet());
      }
      return replica.queryStatus("Com_change_repl_filter") > 0
          ? retained
          : retained.selectLatest(MAX_TRANSACTION_COUNT);
    }
  }
}
