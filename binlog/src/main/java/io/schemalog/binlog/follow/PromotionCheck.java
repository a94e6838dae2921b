package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import java.io.IOException;
import java.sql.SQLException;

/**
 * Detects a primary that, as a replica, has dropped a saved change. Used by the tailer's thread.
 */
final class PromotionCheck {
  private final TailerContext context;
  private final int source;
  private final Topology topology;
  private final ServerRecords records;
  private final String uuid;

  PromotionCheck(TailerContext context, int source, Topology topology) {
    this.context = context;
    this.source = source;
    this.topology = topology;
    this.records = context.monitor().getRecords();
    this.uuid = requireNonNull(topology.findState(source)).uuid();
  }

  /** Compares the primary's untrusted transactions in {@code state} with another server's. */
  void checkSavedChanges(SourceState state, GtidSet purged)
      throws IOException, SQLException, UnfollowableException {
    GtidSet untrusted =
        records
            .getRecord(uuid)
            .getUntrustedSet()
            .intersect(state.executed())
            .subtract(state.context().attachedSet());
    boolean hasReplica = false;
    for (int server = 0; server < topology.servers().size(); server++) {
      ServerState other = topology.findState(server);
      if (server != source && other != null && other.isUsableReplica()) {
        hasReplica = true;
        GtidSet selected =
            untrusted
                .intersect(other.executed())
                .subtract(purged)
                .subtract(other.purged())
                .subtract(records.getRecord(other.uuid()).getUntrustedSet());
        compareTransactions(server, selected);
        untrusted = untrusted.subtract(selected);
      }
    }
    ServerRecord record = records.getRecord(uuid);
    untrusted =
        untrusted.addAll(
            record.divergent().intersect(state.executed()).subtract(state.context().attachedSet()));
    if (!untrusted.intersect(purged).isEmpty() && isRebuilt()) {
      untrusted = untrusted.subtract(purged);
    }
    if (untrusted.isEmpty()) {
      return;
    }
    GtidSet filtered = untrusted.intersect(record.filtered().addAll(record.divergent()));
    String stopReason = context.applied().get().stopReason();
    if (stopReason != null
        && stopReason.startsWith(requireNonNull(createError(GtidSet.EMPTY).getMessage()))) {
      throw new UnfollowableException(stopReason);
    } else if (!filtered.isEmpty() && (hasReplica || purged.containsAll(filtered))) {
      throw createError(filtered);
    } else if (!hasReplica) {
      throw new IOException(
          "no replica answers with which to compare its transactions " + untrusted);
    }
  }

  private void compareTransactions(int server, GtidSet selected)
      throws IOException, SQLException, UnfollowableException {
    if (selected.isEmpty()) {
      return;
    }
    GtidSet different =
        new ReplicaComparison(context, /* replica= */ source, uuid, /* source= */ server)
            .compareTransactions(selected, _ -> {}, Thread.currentThread()::isInterrupted);
    records.updateRecord(
        uuid, record -> record.removeTransactions(selected).addFiltered(different));
    if (!different.isEmpty()) {
      throw createError(different);
    }
  }

  private boolean isRebuilt() throws SQLException {
    try (MysqlSession session = context.openSession(source)) {
      return BinlogFiles.queryFiles(session).hasFirstFile();
    }
  }

  private UnfollowableException createError(GtidSet different) {
    return ResumeCheck.createForkError(
        context.shard().getAddress(source),
        "has filtered, skipped or replaced a change of the saved transaction(s) " + different);
  }
}
