package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.ReaderMonitor;
import io.schemalog.router.web.monitor.RolloutMonitor;
import io.schemalog.router.web.monitor.RouterMonitor;
import io.schemalog.router.web.monitor.Sampler.Sample;
import io.schemalog.router.web.monitor.SchemaMonitor;
import io.schemalog.router.web.monitor.ShardMonitor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** What router {@code observer} knows about the cluster at {@code timeMillis}. */
record ClusterSample(
    NodeName observer,
    long timeMillis,
    ClusterConfig config,
    List<ShardMonitor.Shard> shards,
    Sample<List<RouterMonitor.Router>> routers,
    Sample<SchemaMonitor.Schemas> schemas,
    boolean areDriftsSettled,
    NavigableMap<String, DriftMonitor.Drift> drifts,
    Sample<RolloutMonitor.Rollouts> rollouts,
    Sample<ReaderMonitor.Readers> readers,
    Sample<Map<Integer, SourceStatus>> sources,
    Sample<StatementReport> statements) {
  /** Returns the problems, worst first. An outdated sample gives none but that it is outdated. */
  List<Problem> findProblems() {
    NodeProblems nodes = new NodeProblems(config, observer);
    List<Problem> problems = new ArrayList<>(nodes.findShardProblems(shards));
    List<RouterMonitor.Router> currentRouters = routers.findCurrentValue();
    if (currentRouters != null) {
      problems.addAll(
          nodes.findRouterProblems(
              currentRouters, shards.stream().allMatch(ShardMonitor.Shard::hasPrimary)));
    }
    RolloutMonitor.Rollouts currentRollouts = rollouts.findCurrentValue();
    if (currentRollouts != null) {
      problems.addAll(RolloutProblems.findRolloutProblems(currentRollouts));
    }
    if (!drifts.isEmpty()) {
      problems.add(DriftProblem.describeDrifts(drifts, currentRollouts != null));
    }
    ReaderMonitor.Readers currentReaders = readers.findCurrentValue();
    if (currentReaders != null) {
      problems.addAll(ReaderProblems.findReaderProblems(currentReaders.readers()));
    }
    problems.addAll(SourceProblems.findUnfinishedChange(config));
    Map<Integer, SourceStatus> currentSources = sources.findCurrentValue();
    if (currentSources != null) {
      problems.addAll(SourceProblems.findSourceProblems(currentSources));
    }
    StatementReport currentStatements = statements.findCurrentValue();
    if (currentStatements != null) {
      problems.addAll(
          StatementProblems.findStatementProblems(
              currentStatements.failures(), currentStatements.windowMillis()));
    }
    addUnknown(problems, "statements", statements);
    addUnknown(problems, "MySQL", sources);
    addUnknown(problems, "routers", routers);
    addUnknown(problems, "tables", schemas);
    addUnknown(problems, "rollouts", rollouts);
    addUnknown(problems, "stream readers", readers);
    problems.sort(Comparator.comparing(Problem::severity));
    return problems;
  }

  /** Returns whether an empty list of problems means that there is none. */
  boolean isComplete() {
    return routers.isCurrent()
        && schemas.isCurrent()
        && rollouts.isCurrent()
        && areDriftsSettled
        && readers.isCurrent()
        && requireNonNull(readers.value()).isSettled()
        && sources.isCurrent()
        && statements.isCurrent();
  }

  private static void addUnknown(List<Problem> problems, String subject, Sample<?> sample) {
    if (sample.error() != null) {
      problems.add(
          new Problem(
              "unknown-" + subject,
              Problem.Severity.WARNING,
              "The state of " + subject + " is unknown",
              null,
              List.of("Reason: " + sample.error() + "."),
              List.of(),
              Map.of()));
    }
  }
}
