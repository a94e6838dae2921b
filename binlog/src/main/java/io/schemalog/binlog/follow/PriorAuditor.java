package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.codec.MalformedDataException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves one server's {@link ServerRecord#prior} transactions. Runs on a thread of its own, since
 * that can take long, and saving waits for the comparisons of {@link ServerAuditor}.
 */
final class PriorAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(PriorAuditor.class);

  /**
   * For each originating server. Bounds the delay of the first snapshot if no filter is evident.
   */
  private static final long MAX_TRANSACTION_COUNT = 1_000_000;

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;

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
              : findDivergent(state.uuid(), uncompared, source);
      records.updateRecord(
          state.uuid(),
          record -> record.withPrior(GtidSet.EMPTY).addDivergent(divergent).addUnverified(errant));
    }
  }

  /** Returns those of {@code uncompared} because of which the server has other rows. */
  private GtidSet findDivergent(String uuid, GtidSet uncompared, VerifiedSource source)
      throws IOException, SQLException {
    GtidSet selected = selectComparable(uncompared, source);
    if (selected.isEmpty()) {
      return selected;
    }
    try {
      return new ReplicaComparison(context, server, uuid, source.server())
          .findDivergent(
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
