package io.schemalog.router.web;

import static io.schemalog.router.web.Problem.formatCount;
import static io.schemalog.router.web.Problem.formatShards;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.router.web.Problem.Severity;
import io.schemalog.router.web.Problem.Step;
import io.schemalog.router.web.RolloutMonitor.Rollouts;
import io.schemalog.router.web.RolloutMonitor.ShardGroup;
import io.schemalog.router.web.RolloutMonitor.Summary;
import io.schemalog.router.web.SchemaMonitor.Schemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds rollouts that wait for an operator, and differences between shards that none explains. */
final class RolloutProblems {
  /** Rollouts and views are sampled apart, so either may show a start or an end first. */
  static final long DRIFT_DELAY_MILLIS = 6_000;

  private RolloutProblems() {}

  static List<Problem> findRolloutProblems(Rollouts rollouts) {
    List<Problem> problems = new ArrayList<>();
    for (Summary rollout : rollouts.summaries()) {
      if (rollout.status() == RolloutStatus.FAILED) {
        problems.add(describeFailed(rollout));
      } else if (rollout.status() == RolloutStatus.PAUSED) {
        problems.add(describePaused(rollout));
      } else if (!rollout.status().isFinal() && rollout.countShards("held") > 0) {
        problems.add(describeHeld(rollout));
      }
    }
    return problems;
  }

  static List<Problem> findSchemaProblems(Schemas schemas, Rollouts rollouts, long nowMillis) {
    List<Problem> problems = new ArrayList<>();
    findDrift(schemas, rollouts, nowMillis).ifPresent(problems::add);
    for (String id : schemas.comparison().aliasRollouts()) {
      if (rollouts.summaries().stream()
          .noneMatch(
              rollout -> rollout.id().equals(id) && rollout.status() != RolloutStatus.DONE)) {
        problems.add(
            new Problem(
                "aliases-" + id,
                Severity.NOTICE,
                "Rollout " + id + " keeps old column names",
                null,
                List.of("Both names work until it is completed."),
                List.of(
                    Step.of("See who still uses them", "rollout", "complete", id, "--dry-run"),
                    Step.of("Remove them", "rollout", "complete", id)),
                Map.of("rollout", id)));
      }
    }
    return problems;
  }

  private static Optional<Problem> findDrift(Schemas schemas, Rollouts rollouts, long nowMillis) {
    TreeMap<String, Since> drifted = new TreeMap<>(schemas.differingTables());
    drifted.keySet().removeAll(rollouts.changingTables());
    drifted
        .values()
        .removeIf(since -> since.isExact() && nowMillis - since.timeMillis() < DRIFT_DELAY_MILLIS);
    if (drifted.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "drift",
            Severity.WARNING,
            formatCount(drifted.size(), "table differs", "tables differ")
                + " between shards outside any rollout",
            Since.findEarliest(drifted.values().stream()),
            List.of((drifted.size() == 1 ? "Table: " : "The first is ") + drifted.firstKey()),
            List.of(
                Step.of("See the differences", "schema", "diff"),
                Step.of("Print the DDL that removes them", "schema", "diff", "--repair")),
            Map.of("table", drifted.firstKey())));
  }

  private static Problem describeFailed(Summary rollout) {
    List<String> details = listReasons(rollout, "failed");
    int failedCount = rollout.countShards("failed");
    if (failedCount == 0 && rollout.error() != null) {
      details.add(rollout.error());
    }
    String id = rollout.id();
    return createProblem(
        rollout,
        Severity.CRITICAL,
        "failed" + (failedCount == 0 ? "" : " on " + formatCount(failedCount, "shard", "shards")),
        details,
        List.of(
            Step.of(
                "Remove the cause on those shards, then continue",
                "rollout",
                "resume",
                id,
                "--wait"),
            Step.of("Or see what a revert would undo", "rollout", "revert", id, "--dry-run"),
            Step.of("Or stop, and leave the shards as they are", "rollout", "cancel", id)));
  }

  private static Problem describePaused(Summary rollout) {
    return createProblem(
        rollout,
        Severity.NOTICE,
        "is paused at "
            + rollout.countShards("saved")
            + " of "
            + formatCount(rollout.countShards(), "shard", "shards"),
        List.of(rollout.summary(), "Later changes of its tables wait for it."),
        List.of(
            Step.of("Continue", "rollout", "resume", rollout.id()),
            Step.of(
                "Or see what a revert would undo",
                "rollout",
                "revert",
                rollout.id(),
                "--dry-run")));
  }

  private static Problem describeHeld(Summary rollout) {
    return new Problem(
        "rollout-" + rollout.id(),
        Severity.WARNING,
        "Rollout " + rollout.id() + " is held by replica lag",
        null,
        listReasons(rollout, "held"),
        List.of(
            Step.of(
                "It continues once a replica catches up. Or raise the limit",
                "rollout",
                "resume",
                rollout.id(),
                "--max-replica-lag",
                "5m")),
        Map.of("rollout", rollout.id()));
  }

  private static List<String> listReasons(Summary rollout, String state) {
    List<String> lines = new ArrayList<>(List.of(rollout.summary()));
    for (ShardGroup group : rollout.listGroups(state)) {
      lines.add("On " + formatShards(group.shards()) + ": " + group.reason());
    }
    return lines;
  }

  private static Problem createProblem(
      Summary rollout, Severity severity, String state, List<String> details, List<Step> steps) {
    return new Problem(
        "rollout-" + rollout.id(),
        severity,
        "Rollout " + rollout.id() + " " + state,
        rollout.updated(),
        details,
        steps,
        Map.of("rollout", rollout.id()));
  }
}
