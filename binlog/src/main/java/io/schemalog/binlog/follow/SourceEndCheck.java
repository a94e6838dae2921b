package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.state.EndCheck;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.rpc.Deadline;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the end from polls that begin after this check, and that show the followed server to be the
 * primary. A pending transaction ends the log. That of a stopped shard is incomplete.
 */
final class SourceEndCheck implements EndCheck {
  private final TailerContext context;
  private final long startMillis = System.currentTimeMillis();

  private final Deadline switchoverEnd = Deadline.after(TopologyMonitor.SWITCHOVER_DURATION);

  /** Null until the primary is confirmed. */
  private @Nullable GtidSet end;

  private TailerProgress.@Nullable VerifiedSource endSource;

  /** Null unless an unlisted server may have been the primary at {@link #end}. */
  private @Nullable String possibleSuccessor;

  SourceEndCheck(TailerContext context) {
    this.context = context;
  }

  @Override
  public Outcome getOutcome() {
    Topology topology = context.monitor().getTopology();
    String stopReason = context.applied().get().stopReason();
    if (stopReason != null) {
      return new Outcome.Incomplete("the shard is stopped: " + stopReason);
    }
    TailerProgress.VerifiedSource source = context.progress().getVerifiedSource();
    if (end == null || source == null || !source.equals(endSource)) {
      end = null;
      if (topology.servers().stream()
          .anyMatch(server -> server.state() != null && server.polledMillis() <= startMillis)) {
        context.monitor().requestStates();
        return new Outcome.Unknown("a MySQL server is slow to answer");
      }
      String otherPrimary =
          context.monitor().findOtherPrimary(topology, context.monitor().getSource());
      if (otherPrimary != null) {
        if (!switchoverEnd.hasPassed()) {
          // The server may yet be discovered.
          return new Outcome.Saving();
        }
        return topology.hasAllStates()
            ? new Outcome.Refused(otherPrimary)
            : new Outcome.Unknown(otherPrimary);
      } else if (source == null
          || (!topology.isConfirmedPrimary(source.server())
              && topology.findDetachedWriter(source.server()) == null)) {
        return new Outcome.Unknown(
            Objects.requireNonNullElse(
                context.progress().getWaitReason(),
                "no replica confirms that the followed MySQL server is still the primary"));
      }
      end = requireNonNull(topology.findState(source.server())).executed();
      endSource = source;
      possibleSuccessor = topology.findPossibleSuccessor(source.server());
    }
    if (context.applied().get().getSavedSet().containsAll(end)) {
      if (possibleSuccessor == null) {
        return new Outcome.Complete();
      }
      end = null;
      return switchoverEnd.hasPassed()
          ? new Outcome.Incomplete(possibleSuccessor)
          : new Outcome.Saving();
    }
    TailerProgress.Pending pending = context.progress().getPending();
    boolean isBlocked =
        pending != null
            && !topology.getReplicatedSet(source.server()).containsAll(pending.gtids())
            && context.appender().isApplied();
    if (!isBlocked) {
      return new Outcome.Saving();
    }
    String writer = topology.findDetachedWriter(source.server());
    return writer == null ? new Outcome.Complete() : new Outcome.Incomplete(writer);
  }
}
