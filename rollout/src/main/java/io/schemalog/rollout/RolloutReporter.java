package io.schemalog.rollout;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.rollout.RolloutReport.NextStep;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.VirtualThreadScheduler;
import io.schemalog.rollout.script.RolloutAliases;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.store.Migration;
import io.schemalog.rollout.store.RolloutQueue;
import io.schemalog.rollout.store.RolloutStore;
import io.schemalog.rollout.store.TimedRollout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives {@link RolloutReport}s from the records in shard 0. Blocks while that has no leader. */
public final class RolloutReporter {
  private final RolloutStore store;
  private final Set<String> aliasRolloutIds;
  private final Map<String, TimedRollout> rolloutsById = new LinkedHashMap<>();
  private final Map<String, String> revertIds;

  private RolloutReporter(RolloutStore store, Set<String> aliasRolloutIds) {
    this.store = store;
    this.aliasRolloutIds = aliasRolloutIds;
    store.listTimed().forEach(timed -> rolloutsById.put(timed.rollout().id(), timed));
    this.revertIds = store.mapRevertIds();
  }

  /** Returns the unfinished and the recent rollouts, oldest first. */
  public static List<RolloutReport> listReports(ControlClient control) {
    return listReports(control::callLeader);
  }

  /**
   * Returns the report of the rollout with the id or name {@code reference}, or nothing for a name
   * whose rollout is done and no longer retained.
   *
   * @throws RolloutException if there is no such rollout
   */
  public static Optional<RolloutReport> findReport(ControlClient control, String reference) {
    RolloutStore store = new RolloutStore(control::callLeader, new VirtualThreadScheduler());
    boolean isId = Migration.isRolloutId(reference);
    String id =
        isId
            ? reference
            : store
                .findMigration(reference)
                .orElseThrow(() -> RolloutException.createUnknown(reference))
                .rolloutId();
    Optional<RolloutReport> report =
        listReports(control).stream().filter(each -> each.rollout().id().equals(id)).findFirst();
    // A name is deleted together with a rollout that was rejected meanwhile.
    if (report.isEmpty()
        && (isId
            || store
                .findMigration(reference)
                .filter(named -> named.rolloutId().equals(id))
                .isEmpty())) {
      throw RolloutException.createUnknown(reference);
    }
    return report;
  }

  /** Returns the {@code --require-unused-for} of rollout {@code id}, if that is unfinished. */
  public static Optional<UsageRequirement> findUsageRequirement(ControlClient control, String id) {
    return new RolloutStore(control::callLeader, new VirtualThreadScheduler())
        .findUsageRequirement(id);
  }

  static List<RolloutReport> listReports(LeaderCaller control) {
    return listReports(
        new RolloutStore(control, new VirtualThreadScheduler()),
        RolloutAliases.listOwners(control));
  }

  /** {@code aliasRolloutIds} are the rollouts whose aliases still exist. */
  static List<RolloutReport> listReports(RolloutStore store, Set<String> aliasRolloutIds) {
    RolloutReporter reporter = new RolloutReporter(store, aliasRolloutIds);
    return reporter.rolloutsById.values().stream().map(reporter::createReport).toList();
  }

  private RolloutReport createReport(TimedRollout timed) {
    Rollout rollout = timed.rollout();
    List<String> details = new ArrayList<>();
    List<NextStep> steps = new ArrayList<>();
    String state = rollout.status().getLabel();
    Rollout revert = findRevert(rollout);
    boolean keepsOldNames = false;
    if (revert == null) {
      keepsOldNames = rollout.status().isFinal() && aliasRolloutIds.contains(rollout.id());
      describeStatus(rollout, keepsOldNames, details, steps);
    } else if (!revert.status().isFinal()) {
      state = RolloutReport.REVERTING;
      details.add("its revert %s is %s".formatted(revert.id(), revert.status().getLabel()));
      steps.add(NextStep.of("See the revert", "show " + revert.id()));
    } else if (isInEffect(revert)) {
      state = RolloutReport.REVERTED;
      details.add("reverted by " + revert.id());
    } else if (revert.status() == RolloutStatus.DONE) {
      details.add("its revert %s was itself reverted".formatted(revert.id()));
      keepsOldNames = aliasRolloutIds.contains(rollout.id());
    } else {
      details.add("its revert %s was cancelled".formatted(revert.id()));
      steps.add(NextStep.of("Revert the remaining shards", "revert " + rollout.id()));
    }
    if (keepsOldNames) {
      describeOldNames(rollout, details, steps);
    }
    return new RolloutReport(
        rollout, timed.updatedMillis(), state, String.join("; ", details), steps, keepsOldNames);
  }

  private void describeStatus(
      Rollout rollout, boolean keepsOldNames, List<String> details, List<NextStep> steps) {
    String id = rollout.id();
    NextStep revert = NextStep.of("See what a revert would undo", "revert " + id + " --dry-run");
    NextStep cancel = NextStep.of("Stop, and leave the shards as they are", "cancel " + id);
    if (rollout.error() != null) {
      details.add(String.valueOf(rollout.error().getMessage()));
    }
    switch (rollout.status()) {
      case QUEUED ->
          findBlocker(id)
              .ifPresent(blocker -> {
                details.add(
                    "waits for %s, which is %s and changes the same table"
                        .formatted(blocker.id(), blocker.status().getLabel()));
                steps.add(NextStep.of("See the rollout that it waits for", "show " + blocker.id()));
                steps.add(cancel);
              });
      case RUNNING -> {
        String hold = rollout.describeHold();
        if (hold != null) {
          details.add(hold);
          steps.add(
              hold.contains(ShardProgress.LAG_OPTION)
                  ? NextStep.of(
                      "It waits until a replica's lag and apply delay are both within the limit. To raise that",
                      "resume " + id + " --max-replica-lag " + suggestLagLimit(id))
                  : NextStep.of("It continues by itself. To stop it", "pause " + id));
        }
      }
      case PAUSED -> {
        if (rollout.isPausedForHarm()) {
          steps.addAll(
              List.of(
                  revert, NextStep.of("Continue despite this evidence", "resume " + id), cancel));
          return;
        }
        if (store
            .findSpec(id)
            .filter(spec -> store.getPace(id, spec).copyMode() == CopyMode.POSTPONED)
            .isPresent()) {
          details.add("its cut-overs are postponed");
          steps.add(NextStep.of("Continue, and cut over", "resume " + id + " --cut-over"));
        }
        steps.addAll(List.of(NextStep.of("Continue", "resume " + id), revert, cancel));
      }
      case FAILED ->
          steps.addAll(
              List.of(
                  NextStep.of("Remove the cause, then continue", "resume " + id + " --wait"),
                  revert,
                  cancel));
      case CANCELLED -> {
        if (keepsOldNames
            || rollout.countShards(ShardProgress.State.QUEUED) < rollout.shards().size()) {
          details.add("the shards that saved the change keep it");
          steps.add(revert);
        }
      }
      case PAUSING, CANCELLING, REJECTED, DONE -> {}
    }
  }

  /** Returns 5 minutes, or twice the rollout's limit if that is more. */
  private String suggestLagLimit(String id) {
    Duration doubled =
        store
            .findSpec(id)
            .map(spec -> store.getPace(id, spec).maxReplicaLag())
            .orElse(Duration.ZERO)
            .multipliedBy(2);
    return Durations.format(Collections.max(List.of(doubled, Duration.ofMinutes(5))));
  }

  private static void describeOldNames(
      Rollout rollout, List<String> details, List<NextStep> steps) {
    String id = rollout.id();
    details.add("keeps old column names until it is completed");
    steps.add(NextStep.of("See who still uses the old names", "complete " + id + " --dry-run"));
    steps.add(
        NextStep.of(
            rollout.status() == RolloutStatus.DONE
                ? "Remove them"
                : "Remove them, if other DDL has renamed every shard",
            "complete " + id));
  }

  private Optional<Rollout> findBlocker(String id) {
    return store
        .findSpec(id)
        .filter(spec -> spec.origin() != RolloutSpec.Origin.REVERT)
        .flatMap(spec -> new RolloutQueue(store, spec.tables()).findBlocker(id));
  }

  private @Nullable Rollout findRevert(Rollout rollout) {
    TimedRollout revert = rolloutsById.get(revertIds.get(rollout.id()));
    return revert == null || revert.rollout().status() == RolloutStatus.REJECTED
        ? null
        : revert.rollout();
  }

  private boolean isInEffect(Rollout rollout) {
    Rollout revert = findRevert(rollout);
    return rollout.status() == RolloutStatus.DONE && (revert == null || !isInEffect(revert));
  }
}
