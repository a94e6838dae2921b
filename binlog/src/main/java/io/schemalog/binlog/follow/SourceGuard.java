package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one connection to one server, whether that server is still the one to follow, and
 * whether a majority has executed a transaction. Used by the tailer's thread.
 */
final class SourceGuard {
  /** After this long, a transaction waits for the regular polls instead of requesting more. */
  private static final Duration FAST_POLL_DURATION = Duration.ofSeconds(2);

  private final TailerContext context;
  private final TopologyMonitor monitor;
  private final int source;
  private final long connectionNumber;
  private final long attachedIndex;
  private final boolean isAttaching;
  private @Nullable Topology checkedTopology;

  /** Null unless there is a second primary. Until it passes, nothing is saved. */
  private @Nullable Deadline switchoverEnd;

  /** What the replicas have confirmed, which usually covers many further transactions. */
  private GtidSet replicated = GtidSet.EMPTY;

  SourceGuard(TailerContext context, int source, boolean isAttaching) {
    this.attachedIndex = context.applied().get().attachedIndex();
    this.isAttaching = isAttaching;
    this.context = context;
    this.monitor = context.monitor();
    this.source = source;
    this.connectionNumber = monitor.getTopology().servers().get(source).connectionNumber();
  }

  /** Throws {@link IOException} if the tailer must connect again. Cheap while nothing is new. */
  @SuppressWarnings("ReferenceEquality")
  Topology checkSource() throws IOException, UnfollowableException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    Topology topology = monitor.getTopology();
    if (topology != checkedTopology) {
      Topology.Observation observation = topology.servers().get(source);
      int primary = topology.findPrimary(context.applied().get().getSavedSet(), source);
      if (observation.state() == null || observation.connectionNumber() != connectionNumber) {
        throw new IOException("it has stopped answering");
      } else if (primary != source && primary != Topology.NO_SERVER) {
        throw new IOException("another server has become the primary");
      } else if (attachedIndex == context.progress().getResyncIndex() && !isAttaching) {
        throw new IOException("the shard is to be resynchronized");
      }
      checkSecondPrimary(topology);
      context
          .progress()
          .getPendingAge()
          .addSample(requireNonNull(observation.state()), context.applied().get().getSavedSet());
      checkedTopology = topology;
    }
    return topology;
  }

  /** Lets the auditors compare the other servers with the source. */
  void markVerified() throws IOException, UnfollowableException, InterruptedException {
    String uuid = requireNonNull(checkSource().findState(source)).uuid();
    monitor.getRecords().startFollowing(uuid, context.applied().get().getStartedSet());
    // A later leader must know from which server the next transactions were saved.
    context.recordWriter().saveRecords();
    context
        .progress()
        .setVerifiedSource(new TailerProgress.VerifiedSource(source, uuid, connectionNumber));
    monitor.requestStates();
  }

  private void checkSecondPrimary(Topology topology) throws UnfollowableException {
    String stopReason = context.applied().get().stopReason();
    String secondPrimary = topology.findSecondPrimary(source, stopReason);
    if (secondPrimary == null) {
      switchoverEnd = null;
    } else if (Topology.isSecondPrimaryStop(stopReason)
        || (switchoverEnd != null && switchoverEnd.hasPassed())) {
      throw new UnfollowableException(secondPrimary);
    } else if (switchoverEnd == null) {
      switchoverEnd = Deadline.after(TopologyMonitor.SWITCHOVER_DURATION);
    }
  }

  /** Returns whether enough replicas are already known to have {@code gtid}. */
  boolean isConfirmed(Gtid gtid) {
    return switchoverEnd == null && replicated.contains(gtid);
  }

  /**
   * Waits until enough replicas have {@code gtid} as the source has it. The source has synced it,
   * or it would not have sent it.
   *
   * @param ddl shown as pending, or null
   * @param ageNanos how long {@code gtid} is known to have waited already
   */
  void awaitMajority(Gtid gtid, @Nullable String ddl, long ageNanos)
      throws IOException, UnfollowableException, InterruptedException {
    if (ddl != null || !isConfirmed(gtid)) {
      boolean hasWaited = ageNanos > 0 && !checkSource().getReplicatedSet(source).contains(gtid);
      awaitMajority(GtidSet.EMPTY.add(gtid), ddl, hasWaited ? ageNanos : 0);
    }
  }

  /** What precedes the first definitions is not compared. */
  void awaitMajority(GtidSet gtids, @Nullable String ddl, long ageNanos)
      throws IOException, UnfollowableException, InterruptedException {
    Deadline fastPollEnd = Deadline.after(FAST_POLL_DURATION);
    context
        .progress()
        .setPending(new TailerProgress.Pending(gtids, System.nanoTime() - ageNanos, ddl));
    try {
      while (true) {
        Topology topology = checkSource();
        GtidSet executed =
            isAttaching ? topology.getDurableSet(source) : topology.getConfirmedSet(source);
        if (executed.containsAll(gtids) && switchoverEnd == null) {
          replicated = executed;
          return;
        }
        if (!fastPollEnd.hasPassed()) {
          monitor.requestExecutedSets();
        }
        monitor.awaitChange(topology);
      }
    } finally {
      context.progress().setPending(null);
    }
  }
}
