package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.follow.ContinuityCheck.Continuity;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.QuorumSet;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Requires evidence that a server has the saved transactions, before any other is read from it. It
 * finishes the comparisons that the server's auditor has not. Used by the tailer's thread.
 */
final class PromotionCheck {
  private final TailerContext context;
  private final ServerRecords records;
  private final Topology topology;
  private final int server;
  private final Address address;

  PromotionCheck(TailerContext context, int server, Topology topology) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.topology = topology;
    this.server = server;
    this.address = context.shard().getAddress(server);
  }

  /**
   * Checks those of {@code saved} that the server has executed.
   *
   * @throws IOException if the evidence needs a server that does not answer
   */
  void checkTransactions(GtidSet saved) throws IOException, SQLException, UnfollowableException {
    try (MysqlSession session = context.openSession(server)) {
      ContinuityCheck check = new ContinuityCheck(context, server, session);
      String uuid = check.getUuid();
      GtidSet required = saved.intersect(session.queryExecutedAndOwnedSet());
      Continuity continuity = check.readContinuity();
      if (continuity == Continuity.INTACT
          && records.getVerifiedSet(uuid, saved).containsAll(required)) {
        check.updateRecord(continuity, /* hasWitness= */ false, GtidSet.EMPTY);
        return;
      }
      List<Integer> references = listReferences(uuid);
      check.updateRecord(continuity, /* hasWitness= */ !references.isEmpty(), GtidSet.EMPTY);
      compareWithVerified(uuid, required, references, saved);
      compareWithUnverified(uuid, required, references);
      ServerRecord record = records.getRecord(uuid);
      GtidSet different = record.getDifferentSet().intersect(required);
      GtidSet unproven = required.subtract(record.compared());
      GtidSet purged = unproven.intersect(session.queryPurgedSet());
      if (!different.isEmpty()) {
        throw ResumeCheck.createReuseError(address, different);
      } else if (!purged.isEmpty()) {
        throw new UnfollowableException(
            "the primary %s has purged the binary log of the saved transaction(s) %s before a comparison, or may have been restored, so a fork cannot be excluded"
                .formatted(address, purged));
      } else if (!unproven.isEmpty() && !isAnyReplicaReachable()) {
        throw new IOException(
            "no replica answers with which to compare its transactions " + unproven);
      } else if (!unproven.isEmpty()) {
        throw new UnfollowableException(
            "no other server confirms the saved transaction(s) %s of the primary %s, so a fork cannot be excluded"
                .formatted(unproven, address));
      }
    }
  }

  /** Returns the other servers whose records are still valid. */
  private List<Integer> listReferences(String uuid)
      throws IOException, SQLException, UnfollowableException {
    List<Integer> references = new ArrayList<>();
    for (int other = 0; other < topology.servers().size(); other++) {
      ServerState state = topology.findState(other);
      if (state != null && !state.uuid().equals(uuid)) {
        try (MysqlSession session = context.openSession(other)) {
          if (new ContinuityCheck(context, other, session).readContinuity() != Continuity.BROKEN) {
            references.add(other);
          }
        } catch (SQLException failure) {
          // A server without a binary log, or without the privileges, must not block a failover.
          if (topology.servers().get(other).problem() == null) {
            throw failure;
          }
        }
      }
    }
    return references;
  }

  private void compareWithVerified(
      String uuid, GtidSet required, List<Integer> references, GtidSet saved)
      throws IOException, SQLException, UnfollowableException {
    for (int reference : references) {
      compareTransactions(
          reference,
          required
              .subtract(records.getRecord(uuid).compared())
              .intersect(records.getVerifiedSet(getUuid(reference), saved)),
          result ->
              records.updateRecord(
                  uuid, record -> result.verdict().updateRecord(record, result.gtid())));
    }
  }

  /**
   * A leader's last results end with it. But a saved transaction is on the former primary and on
   * the replicas that confirmed it, so enough of those members that agree include one.
   */
  private void compareWithUnverified(String uuid, GtidSet required, List<Integer> references)
      throws IOException, SQLException, UnfollowableException {
    ServerRecord record = records.getRecord(uuid);
    GtidSet unproven = required.subtract(record.compared()).subtract(record.missing());
    int otherCount =
        (int)
            IntStream.range(0, topology.servers().size())
                .filter(other -> other != server && topology.isMember(other))
                .count();
    QuorumSet agreed = new QuorumSet(Math.max(2, otherCount + 1 - topology.confirmationCount()));
    agreed.addSet(unproven);
    for (int reference : references.stream().filter(topology::isMember).toList()) {
      AtomicReference<GtidSet> equal = new AtomicReference<>(GtidSet.EMPTY);
      compareTransactions(
          reference,
          unproven
              .subtract(agreed.getSet())
              .subtract(records.getRecord(getUuid(reference)).getDifferentSet()),
          result -> {
            if (result.verdict() == Verdict.EQUAL) {
              equal.updateAndGet(set -> set.add(result.gtid()));
            }
          });
      agreed.addSet(equal.get());
    }
    records.updateRecord(uuid, current -> current.addCompared(agreed.getSet()));
  }

  private void compareTransactions(
      int reference, GtidSet selected, Consumer<LogComparison.Result> consumer)
      throws IOException, SQLException, UnfollowableException {
    if (!selected.isEmpty()) {
      LogComparison.compareTransactions(
          context, server, reference, selected, Thread.currentThread()::isInterrupted, consumer);
    }
  }

  /** Returns whether another server answers, and has executed every saved transaction. */
  private boolean isAnyReplicaReachable() {
    GtidSet saved = context.applied().get().getSavedSet();
    return IntStream.range(0, topology.servers().size())
        .filter(other -> other != server)
        .mapToObj(topology::findState)
        .anyMatch(state -> state != null && state.executed().containsAll(saved));
  }

  private String getUuid(int index) {
    return requireNonNull(topology.findState(index)).uuid();
  }
}
