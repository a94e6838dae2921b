package io.schemalog.router.web;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Severity;
import io.schemalog.router.web.monitor.Problem.Step;
import io.schemalog.router.web.monitor.ShardMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the problems of shards that follow MySQL. */
final class SourceProblems {
  private static final Step CHECK_STATUS = Step.of("See each MySQL server's role", "status");

  private SourceProblems() {}

  static List<Problem> findSourceProblems(Map<Integer, SourceStatus> statuses) {
    List<Problem> problems = new ArrayList<>();
    statuses.forEach((shard, status) -> {
      if (status.state() == SourceStatus.State.STOPPED) {
        problems.add(
            createProblem(
                shard,
                Severity.CRITICAL,
                "has stopped following MySQL",
                List.of("Cause: " + status.problem() + ".", "It continues once the cause is gone."),
                Step.of(
                    "Otherwise read the definitions again; readers then need a snapshot",
                    "cluster",
                    "resync",
                    "--shard",
                    shard.toString())));
      } else if (status.state() == SourceStatus.State.WAITING) {
        problems.add(
            createProblem(
                shard,
                Severity.CRITICAL,
                "has no connection to a MySQL primary",
                List.of("Cause: " + status.problem() + "."),
                CHECK_STATUS));
      } else if (status.pendingMillis() >= ShardMonitor.LAGGING_MILLIS) {
        problems.add(
            createProblem(
                shard,
                Severity.WARNING,
                "waits for a MySQL replica",
                List.of(
                    "History and streams have waited for " + status.pendingMillis() / 1000 + " s.",
                    "Pending: "
                        + Objects.requireNonNullElse(status.pendingDdl(), status.pendingGtids())),
                CHECK_STATUS));
      } else {
        List<String> details =
            status.servers().stream()
                .filter(server ->
                    server.problem() != null
                        || server.role().equals("detached")
                        || (server.role().equals("replica") && server.lagSeconds() < 0))
                .map(server ->
                    server.address()
                        + ": "
                        + Objects.requireNonNullElse(server.problem(), "it does not replicate"))
                .toList();
        if (!details.isEmpty()) {
          problems.add(
              createProblem(
                  shard, Severity.WARNING, "has an unhealthy MySQL server", details, CHECK_STATUS));
        }
      }
    });
    return problems;
  }

  static List<Problem> findUnfinishedChange(ClusterConfig config) {
    String description = config.describeUnfinishedChange();
    return description == null
        ? List.of()
        : List.of(
            new Problem(
                "placement-change",
                config.revision().transition() == null ? Severity.NOTICE : Severity.WARNING,
                "A change of the shards or the placement is unfinished",
                null,
                List.of(description + "."),
                List.of(
                    Step.of(
                        "Unless the command is running, finish the change with its file, or undo it with the previous one",
                        "cluster",
                        "up",
                        "--mysql",
                        "FILE")),
                Map.of()));
  }

  private static Problem createProblem(
      int shard, Severity severity, String predicate, List<String> details, Step step) {
    return new Problem(
        "mysql-" + shard,
        severity,
        "Shard " + shard + " " + predicate,
        null,
        details,
        List.of(step),
        Map.of("shard", Integer.toString(shard)));
  }
}
