package io.schemalog.acceptance.limits;

import static io.schemalog.acceptance.limits.ExtremeStatements.repeatTerm;

import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** A one-shard cluster with a probe, on which a scenario runs its steps and prints each outcome. */
final class ScenarioRun implements AutoCloseable {
  private static final long MAX_PROBE_MILLIS = 100;

  private final TestCluster cluster;
  private final ShardMonitor monitor;
  private final LatencyProbe probe;
  private final Connection connection;
  private final List<String> failures = new ArrayList<>();

  ScenarioRun(String serverHeap) throws Exception {
    cluster = TestCluster.start(1, 1, "server_heap=" + serverHeap);
    monitor = new ShardMonitor(cluster);
    probe = new LatencyProbe(cluster);
    connection = cluster.connect("orders:0");
  }

  TestCluster getCluster() {
    return cluster;
  }

  /** Returns the steps with an exit, an election, an undocumented error or a slow probe. */
  List<String> getFailures() {
    return failures;
  }

  /** Runs statements that prepare a scenario, and are not measured. */
  void execute(String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Creates the table {@code item}, whose rows have a {@code body} of the given length. */
  void createItems(int rowCount, int bodyLength) throws SQLException {
    execute("CREATE TABLE item (id INT PRIMARY KEY, n INT NOT NULL, body LONGTEXT)");
    String body = "a".repeat(bodyLength);
    int batchSize = Math.clamp(500_000 / bodyLength, 1, 2000);
    for (int done = 0; done < rowCount; done += batchSize) {
      int first = done;
      execute(
          "INSERT INTO item VALUES "
              + repeatTerm(
                  Math.min(batchSize, rowCount - done),
                  ",",
                  n -> "(" + (first + n) + "," + (first + n) + ",'" + body + "')"));
    }
  }

  void measureStatement(String description, String sql) throws Exception {
    measureStep(
        description,
        () -> {
          execute(sql);
          return "ok";
        });
  }

  void measureStep(String description, Callable<String> step) throws Exception {
    // A statement of the probe may still be waiting for the preparation.
    Thread.sleep(500);
    probe.takeReport();
    long startNanos = System.nanoTime();
    String outcome;
    boolean documented = true;
    try {
      outcome = step.call();
    } catch (SQLException error) {
      outcome = "error " + error.getErrorCode();
      documented = DocumentedErrors.contains(error);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    // Replicas apply a statement, and old rows are reclaimed, after its reply.
    Thread.sleep(1000);
    LatencyProbe.Report report = probe.takeReport();
    boolean responsive =
        Math.max(report.readMillis(), report.writeMillis()) < MAX_PROBE_MILLIS
            && report.errorCount() == 0;
    String latencies =
        "probe read %d ms, write %d ms, %d failed"
            .formatted(report.readMillis(), report.writeMillis(), report.errorCount());
    printStep(description, outcome, seconds, latencies, documented && responsive);
  }

  /** Kills and restarts all servers, and then counts the rows of {@code item}. */
  void measureRestart(int expectedRowCount) throws SQLException {
    long startNanos = System.nanoTime();
    monitor.restartServers(ShardMonitor.SERVERS, /* graceful= */ false);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    String rowCount =
        monitor.findExitedNodes().isEmpty()
            ? cluster.queryRows("orders", "SELECT COUNT(*) FROM item").getFirst()
            : "no";
    boolean complete = rowCount.equals(Integer.toString(expectedRowCount));
    printStep("restart", rowCount + " rows", seconds, "no probe", complete);
  }

  private void printStep(
      String description, String outcome, double seconds, String latencies, boolean passed) {
    int exitCount = monitor.findExitedNodes().size();
    long electionCount = monitor.countElections();
    boolean failed = !passed || exitCount > 0 || electionCount > 0;
    String line =
        "%-4s  %-44s %-22s %6.1f s  %d exits  %d elections  %s"
            .formatted(
                failed ? "FAIL" : "ok",
                description,
                outcome,
                seconds,
                exitCount,
                electionCount,
                latencies);
    System.out.println(line);
    if (failed) {
      failures.add(line);
    }
  }

  @Override
  public void close() throws IOException {
    probe.close();
    cluster.close();
  }
}
