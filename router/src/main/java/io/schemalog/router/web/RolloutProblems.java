package io.schemalog.router.web;

import static io.schemalog.router.web.monitor.Problem.formatCount;
import static io.schemalog.router.web.monitor.Problem.formatShards;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Severity;
import io.schemalog.router.web.monitor.RolloutMonitor.Rollouts;
import io.schemalog.router.web.monitor.RolloutMonitor.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the rollouts that wait for an operator. */
final class RolloutProblems {
  private RolloutProblems() {}

  static List<Problem> findRolloutProblems(Rollouts rollouts) {
    List<Problem> problems = new ArrayList<>();
    for (Summary rollout : rollouts.summaries()) {
      int failedCount = rollout.countShards("failed");
      if (rollout.status() == RolloutStatus.FAILED) {
        problems.add(
            createProblem(
                rollout,
                Severity.CRITICAL,
                "failed"
                    + (failedCount == 0
                        ? ""
                        : " on " + formatCount(failedCount, "shard", "shards")),
                failedCount == 0 ? List.of(rollout.detail()) : listReasons(rollout, "failed")));
      } else if (rollout.isPausedForHarm()) {
        problems.add(
            createProblem(
                rollout,
                Severity.CRITICAL,
                "hurt the application, and paused at " + formatProgress(rollout),
                List.of(
                    rollout.detail().replaceFirst("^it ", "It "),
                    "The changed shards keep the change until it is reverted.")));
      } else if (rollout.status() == RolloutStatus.PAUSED) {
        problems.add(
            createProblem(
                rollout,
                Severity.NOTICE,
                "is paused at " + formatProgress(rollout),
                List.of("Later changes of its tables wait for it.")));
      } else if (!rollout.status().isFinal() && rollout.countShards("held") > 0) {
        List<String> reasons = listReasons(rollout, "held");
        problems.add(
            reasons.stream().anyMatch(reason -> reason.contains(ShardProgress.LAG_OPTION))
                ? createProblem(rollout, Severity.WARNING, "is held by replica lag", reasons)
                : createProblem(rollout, Severity.NOTICE, "waits for MySQL", reasons));
      } else if (rollout.keepsOldNames()) {
        problems.add(
            createProblem(
                rollout,
                Severity.NOTICE,
                "keeps old column names",
                List.of("Both names work until it is completed.")));
      }
    }
    return problems;
  }

  private static String formatProgress(Summary rollout) {
    return rollout.countShards("saved")
        + " of "
        + formatCount(rollout.countShards(), "shard", "shards");
  }

  private static List<String> listReasons(Summary rollout, String state) {
    return rollout.listGroups(state).stream()
        .map(group -> "On " + formatShards(group.shards()) + ": " + group.reason())
        .toList();
  }

  private static Problem createProblem(
      Summary rollout, Severity severity, String state, List<String> details) {
    return new Problem(
        (rollout.keepsOldNames() ? "aliases-" : "rollout-") + rollout.id(),
        severity,
        "Rollout " + rollout.id() + " " + state,
        // A driver keeps renewing the time.
        rollout.status().needsDriver() ? null : rollout.updated(),
        Stream.concat(Stream.of(rollout.summary()), details.stream()).toList(),
        rollout.steps(),
        Map.of("rollout", rollout.id()));
  }
}
