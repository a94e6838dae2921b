package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutReporter;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One MySQL shard behind a router, with what online copies need. */
final class CopyFixture implements AutoCloseable {
  /** A table with this many rows is large. */
  static final int ROW_COUNT = 21_000;

  static final String TRUST_SETTING = "SET PERSIST log_bin_trust_function_creators = ON";

  private static final String LEFTOVER_QUERY =
      """
      SELECT schema_name FROM information_schema.schemata WHERE schema_name LIKE '%schemalog%'
      UNION ALL SELECT trigger_name FROM information_schema.triggers WHERE trigger_name LIKE 'pt_osc%'\
      """;

  final RoutedFleet fleet;
  final ReplicaSet mysql;
  final ControlClient control;
  private final NettyEventLoop loop;
  private final RolloutClient rollouts;

  /** Runs {@code statements}, which can use the table {@code number}, before the cluster starts. */
  CopyFixture(Path directory, String... statements) throws Exception {
    fleet = new RoutedFleet(directory, 1);
    mysql = fleet.shards.getFirst();
    List<String> setup =
        new ArrayList<>(
            List.of(
                "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON orders.* TO schemalog",
                "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
                "GRANT ALL ON schemalog_scratch.* TO schemalog",
                "GRANT ALL ON orders_schemalog_new.* TO schemalog",
                "GRANT ALL ON orders_schemalog_old.* TO schemalog",
                "CREATE TABLE number (n INT PRIMARY KEY)",
                "SET cte_max_recursion_depth = " + ROW_COUNT,
                "INSERT number WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < %d) SELECT n FROM c"
                    .formatted(ROW_COUNT)));
    setup.addAll(List.of(statements));
    try {
      fleet.start(setup.toArray(String[]::new));
      for (LocalMysql server : listServers()) {
        server.execute(TRUST_SETTING);
      }
    } catch (Exception | AssertionError failure) {
      fleet.close();
      throw failure;
    }
    loop =
        NettyEventLoop.start(
            ClusterDirectory.open(directory.resolve("cluster")), Credential.ADMIN, "test");
    control = new ControlClient(loop);
    rollouts = new RolloutClient(loop, loop.getDirectory().config());
  }

  List<LocalMysql> listServers() {
    return Stream.concat(Stream.of(mysql.getPrimary()), mysql.getReplicas().stream()).toList();
  }

  CommandResult runRollout(String sql, String... options) {
    return fleet.runCommand(
        Stream.concat(Stream.of("rollout", "start", "--sql", sql), Stream.of(options))
            .toArray(String[]::new));
  }

  /** Like {@code rollout start --allow-breaking}, without the start of a JVM. */
  String startRollout(String sql, CopyMode mode) {
    return rollouts
        .sendCommand(
            new RouterRequest.StartRollout(sql, Duration.ZERO, 0, true, false, false)
                .withCopyMode(mode))
        .rollouts()
        .getFirst()
        .id();
  }

  void pauseRollout(String id) {
    rollouts.sendCommand(new RouterRequest.PauseRollout(id));
  }

  /** Also ends a postponement. */
  void resumeRollout(String id) {
    rollouts.sendCommand(new RouterRequest.ResumeRollout(id, null, null, CopyMode.ONLINE, null, 0));
  }

  void cancelRollout(String id) {
    rollouts.sendCommand(new RouterRequest.CancelRollout(id));
  }

  void waitForStatus(String id, RolloutStatus expected) throws Exception {
    Rollout rollout = waitUntilStopped(id);
    assertThat(rollout.status()).as("%s", rollout.error()).isEqualTo(expected);
  }

  RolloutReport getReport(String id) {
    return RolloutReporter.findReport(control, id).orElseThrow();
  }

  /** Waits until the rollout's report has {@code text}, and fails if the rollout stops first. */
  void waitForDetail(String id, String text) throws Exception {
    assertThat(waitForReport(id, report -> report.detail().contains(text)).detail()).contains(text);
  }

  Rollout waitUntilStopped(String id) throws Exception {
    return waitForReport(id, _ -> false).rollout();
  }

  List<String> queryRows(String sql) throws SQLException {
    return fleet.queryDirectly(0, sql);
  }

  /** Returns a direct connection to the primary, in a transaction that has run {@code sql}. */
  Connection openTransaction(String isolationLevel, String sql) throws SQLException {
    Connection connection = fleet.connectDirectly(0);
    SqlAssertions.execute(
        connection, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel, "BEGIN", sql);
    return connection;
  }

  /** Waits until no server has a trigger or table of a copy. */
  void waitUntilClean() throws Exception {
    for (LocalMysql server : listServers()) {
      try (Connection connection = server.connect()) {
        waitUntil(() -> TestCluster.queryRows(connection, LEFTOVER_QUERY).isEmpty());
      }
    }
  }

  @Override
  public void close() {
    loop.close();
    fleet.close();
  }

  private RolloutReport waitForReport(String id, Predicate<RolloutReport> condition)
      throws Exception {
    List<RolloutReport> reports = new ArrayList<>();
    waitUntil(() -> {
      reports.add(getReport(id));
      return condition.test(reports.getLast())
          || !reports.getLast().rollout().status().needsDriver();
    });
    return reports.getLast();
  }
}
