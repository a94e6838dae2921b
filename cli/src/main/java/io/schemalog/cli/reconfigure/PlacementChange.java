package io.schemalog.cli.reconfigure;

import static io.schemalog.cli.reconfigure.ChangeContext.createFailure;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.ConfigRevision.Phase;
import io.schemalog.protocol.cluster.ConfigRevision.Transition;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutReporter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the routers another placement. They first get a transition, in which they run only what is
 * right under both. Once no router can use the former rules alone, the rows are checked.
 */
final class PlacementChange {
  private final ChangeContext context;
  private final Placement current;
  private final Placement target;

  PlacementChange(ChangeContext context, Placement target) {
    this.context = context;
    this.current = context.getConfig().getPlacement();
    this.target = target;
  }

  /**
   * Throws unless the cluster may begin or continue a change to {@code target}. Changes nothing.
   */
  void requireAllowed() {
    Transition transition = findTransition();
    if (transition != null && !target.equals(transition.target()) && !target.equals(current)) {
      throw createFailure(
          "another change of the placement is unfinished; first finish it with its own file, or undo it with the previous one");
    }
    for (ShardFunction.Lookup lookup : target.listLookups()) {
      if (current.listLookups().contains(lookup)
          && Math.max(0, current.findHomeShard(lookup.table()))
              != Math.max(0, target.findHomeShard(lookup.table()))) {
        throw createFailure(
            "the lookup table '%s' cannot change its shard; copy it under another name, and name the copy in the rules"
                .formatted(lookup.table()));
      }
    }
    if (!target.equals(current)) {
      requireNoRollout();
    }
  }

  /** Returns false if it leaves the routers paused, since {@code pauses} is set. */
  boolean apply(boolean pauses) {
    Transition transition = findTransition();
    if (transition != null && transition.phase() == Phase.PAUSED) {
      if (pauses && !target.equals(current)) {
        return false;
      }
      // The rows may be anywhere between the two placements, whichever of them is to stay.
      checkRows(
          target.equals(current) ? transition.target() : current,
          "Move them, and repeat the command.");
      awaitReplicas();
      storeRules(target, null, 0);
    } else if (target.equals(current)) {
      undoTransition();
    } else {
      return runTransition(pauses);
    }
    return true;
  }

  private boolean runTransition(boolean pauses) {
    if (pauses) {
      var _ = TableCheck.checkTables(context, current, target);
    } else {
      checkRows(
          current,
          "Nothing has changed for routers. To move the rows, repeat the command with --pause.");
    }
    Thread undo = new Thread(this::undoTransition, "undo");
    Runtime.getRuntime().addShutdownHook(undo);
    try {
      try (RuleFence fence = new RuleFence(context)) {
        fence.lockServers();
        List<Integer> unreachedShards =
            storeRules(current, new Transition(target, pauses ? Phase.PAUSING : Phase.CHECKING), 1);
        if (!unreachedShards.isEmpty()) {
          throw createFailure(
              "the shards "
                  + unreachedShards
                  + " have no leader in reach, so the rules are unchanged");
        }
        fence.awaitEarlierEpochs();
      }
      requireNoRollout();
      if (pauses) {
        storeRules(current, new Transition(target, Phase.PAUSED), 0);
        return false;
      }
      checkRows(
          current,
          "They were written during the change, so the rules are unchanged. Repeat the command with --pause, and move them.");
      storeRules(target, null, 0);
      return true;
    } finally {
      undoTransition();
      Runtime.getRuntime().removeShutdownHook(undo);
    }
  }

  /** Until the user is told to move rows, they all fit the current placement. */
  private void undoTransition() {
    synchronized (context) {
      Transition transition = findTransition();
      if (transition != null && transition.phase() != Phase.PAUSED) {
        storeRules(current, null, 0);
      }
    }
  }

  private void checkRows(Placement source, String remedy) {
    ChangeContext.requireNoProblems(
        "routers would not find some rows under the new placement",
        new RowCheck(context, TableCheck.checkTables(context, source, target)).findProblems(),
        remedy);
  }

  /** A replica that lacks the move after max_replica_lag gets no reads. */
  private void awaitReplicas() {
    Duration maxLag = context.getConfig().settings().get(Settings.MAX_REPLICA_LAG);
    Deadline deadline = Deadline.after(maxLag);
    List<GtidSet> moves = ChangeContext.mapShards(0, target.shardCount(), context::awaitSaved);
    for (int shard = 0; shard < moves.size(); shard++) {
      int number = shard;
      context.waitUntilNoProblem(
          maxLag.plus(ChangeContext.STEP_TIMEOUT),
          () ->
              context.fetchStatus(number).servers().stream()
                  .filter(server ->
                      server.role().equals("replica")
                          && !deadline.hasPassed()
                          && !GtidSet.parse(server.executedGtids()).containsAll(moves.get(number)))
                  .map(server -> "the replica " + server.address() + " has not executed the move")
                  .findFirst()
                  .orElse(null));
    }
  }

  /** An unfinished rollout would miss an added shard, or wait for a retired one. */
  private void requireNoRollout() {
    for (RolloutReport report : RolloutReporter.listReports(context.control)) {
      if (!report.rollout().status().isFinal()) {
        throw createFailure(
            "rollout "
                + report.rollout().id()
                + " is unfinished; finish or cancel it before the placement changes");
      }
    }
  }

  private List<Integer> storeRules(
      Placement placement, @Nullable Transition transition, int epochIncrement) {
    ClusterConfig config = context.getConfig();
    ConfigRevision revision = config.revision();
    return context.storeConfig(
        config
            .withMysql(context.getSources().withPlacement(placement))
            .withRevision(
                revision.withTransition(revision.ruleEpoch() + epochIncrement, transition)));
  }

  private @Nullable Transition findTransition() {
    return context.getConfig().revision().transition();
  }
}
