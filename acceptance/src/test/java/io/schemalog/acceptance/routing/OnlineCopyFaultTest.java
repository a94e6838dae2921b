package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One online copy under writes through the router. Locks hold it in each phase, in which the
 * shard's leader, the router and the MySQL primary are then killed together.
 */
@RequiresTool({ExternalTool.MYSQL_SERVER, ExternalTool.PERCONA_TOOLKIT})
final class OnlineCopyFaultTest {
  private static final String SQL = "ALTER TABLE item MODIFY id BIGINT, MODIFY version BIGINT";
  private static final String ROWS = "SELECT CONCAT(id, '=', version) FROM orders.item";
  private static final int WRITER_COUNT = 2;

  /** No writer uses this row, which is in the second half of the table. */
  private static final int HELD_ID = 15_000;

  @TempDir private Path directory;
  private CopyFixture shard;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CheckedWriter> writers = new ArrayList<>();
  private final List<Connection> lockHolders = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    threads.shutdownNow();
    shard.close();
  }

  @Test
  void noWriteIsLostAndNothingIsLeftAfterKillsInEachPhase() throws Exception {
    shard = new CopyFixture(directory, "CREATE TABLE item (id INT PRIMARY KEY, version INT)");
    shard.fleet.executeDirectly("INSERT item SELECT n, 0 FROM number");
    for (int index = 0; index < WRITER_COUNT; index++) {
      writers.add(new CheckedWriter(shard.fleet, index + 1, threads));
    }

    // Before the triggers exist.
    holdLocks("SELECT 1 FROM orders.item LIMIT 1");
    String id = shard.startRollout(SQL, CopyMode.ONLINE);
    shard.waitForDetail(id, "holds a metadata lock");
    String progress =
        "orders_schemalog_old."
            + queryValue("SHOW TABLES FROM orders_schemalog_old LIKE 'progress%'");
    shard.mysql.waitForReplicas();
    killAll(() -> {
      holdLocks("SELECT 1 FROM orders.item LIMIT 1");
      shard.fleet.executeDirectly(
          "USE orders_schemalog_old",
          "CREATE TRIGGER gate BEFORE INSERT ON %s FOR EACH ROW DO GET_LOCK(NEW.phase, 600), RELEASE_LOCK(NEW.phase)"
              .formatted(progress));
    });

    // While the tool copies rows.
    passGate("COPYING", () -> holdRow());
    waitUntil(() -> !queryValue("SELECT position FROM " + progress).isEmpty());
    ProcessHandle tool = findTool();
    assertThat(tool.info().commandLine().orElseThrow()).doesNotContain("temporary");
    tool.destroyForcibly();
    tool.onExit().join();
    assertThrottledByReplica(id);
    tool = findTool();
    shard.pauseRollout(id);
    tool.onExit().join();
    shard.resumeRollout(id);
    ProcessHandle lastTool = findTool();
    shard.mysql.waitForReplicas();
    killAll(this::holdRow);
    waitUntil(() -> lastTool.info().arguments().isEmpty());

    // At the end of the verification.
    passGate(
        "VERIFIED",
        () -> {
          shard.mysql.waitForReplicas();
          killAll(() -> holdLocks("SELECT 1 FROM orders.item LIMIT 1"));
        });

    // While the cut-over requests its lock.
    waitUntil(() -> queryValue("SELECT phase FROM " + progress).equals("VERIFIED"));
    shard.waitForDetail(id, "holds a metadata lock");
    shard.mysql.waitForReplicas();
    killAll(() -> holdLocks("SELECT 1 FROM " + progress));

    // Before the cleanup. The first shadow table has survived all kills.
    shard.waitForStatus(id, RolloutStatus.DONE);
    assertThat(queryValue("SELECT phase FROM " + progress)).isEqualTo("VERIFIED");
    killAll(() -> {});

    shard.waitUntilClean();
    checkRows(id);
  }

  private interface Step {
    void run() throws Exception;
  }

  /** Runs {@code onPromoted} before the cluster can reach the new primary. */
  private void killAll(Step onPromoted) throws Exception {
    for (CheckedWriter writer : writers) {
      writer.waitForWrites();
    }
    LocalCluster nodes = shard.fleet.getNodes();
    nodes.kill(shard.control.findLeader(0));
    nodes.kill(NodeName.router(0));
    LocalMysql former = shard.mysql.failOver();
    releaseLocks();
    onPromoted.run();
    nodes.startAll();
    var _ = shard.mysql.rejoin(former);
    for (LocalMysql server : shard.listServers()) {
      server.execute(CopyFixture.TRUST_SETTING);
    }
    nodes.waitUntilServing(Duration.ofMinutes(2));
  }

  /** Releases the locks, and runs {@code step} while the copy waits to store {@code phase}. */
  private void passGate(String phase, Step step) throws Exception {
    Connection gate = shard.fleet.connectDirectly(0);
    execute(gate, "DO GET_LOCK('%s', 600)".formatted(phase));
    releaseLocks();
    waitUntil(() ->
        !shard
            .queryRows(
                "SELECT id FROM information_schema.processlist WHERE state = 'User lock' AND info LIKE '%NEW.phase%'")
            .isEmpty());
    step.run();
    gate.abort(Runnable::run);
  }

  private void assertThrottledByReplica(String id) throws Exception {
    LocalMysql replica = shard.mysql.getReplicas().getFirst();
    try (Connection connection = replica.connect()) {
      execute(connection, "LOCK TABLES orders.item READ");
      shard.waitForDetail(id, "throttled, since 127.0.0.1:%d lags".formatted(replica.getPort()));
    }
  }

  private void holdRow() throws SQLException {
    holdLocks("SELECT 1 FROM orders.item WHERE id = %d FOR UPDATE".formatted(HELD_ID));
  }

  private void holdLocks(String sql) throws SQLException {
    lockHolders.add(shard.openTransaction("READ COMMITTED", sql));
  }

  private void releaseLocks() throws SQLException {
    for (Connection holder : lockHolders) {
      holder.abort(Runnable::run);
    }
    lockHolders.clear();
  }

  private ProcessHandle findTool() throws Exception {
    ProcessHandle leader =
        shard.fleet.getNodes().findProcess(shard.control.findLeader(0)).orElseThrow();
    List<ProcessHandle> tools = new ArrayList<>();
    waitUntil(() ->
        tools.addAll(
            leader
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains("--plugin"))
                .toList()));
    return tools.getFirst();
  }

  private String queryValue(String sql) throws SQLException {
    return shard.queryRows(sql).getFirst();
  }

  private void checkRows(String id) throws Exception {
    Map<Long, Set<Long>> allowedVersions = new HashMap<>();
    IntStream.rangeClosed(1, CopyFixture.ROW_COUNT)
        .forEach(key -> allowedVersions.put((long) key, Set.of(0L)));
    for (CheckedWriter writer : writers) {
      writer.waitForWrites();
      allowedVersions.putAll(writer.stop());
    }
    List<String> rows = shard.queryRows(ROWS);
    Map<Long, Long> versions = new HashMap<>();
    rows.forEach(row ->
        versions.put(Long.valueOf(row.split("=", 2)[0]), Long.valueOf(row.split("=", 2)[1])));
    assertThat(allowedVersions.keySet().containsAll(versions.keySet())).isTrue();
    allowedVersions.forEach((key, allowed) ->
        assertThat(versions.getOrDefault(key, CheckedWriter.DELETED))
            .as("row %d", key)
            .isIn(allowed));
    shard.mysql.waitForReplicas();
    for (LocalMysql replica : shard.mysql.getReplicas()) {
      try (Connection connection = replica.connect()) {
        assertThat(TestCluster.queryRows(connection, ROWS)).isEqualTo(rows);
      }
    }
    assertThat(queryValue("SHOW CREATE TABLE item")).contains("`version` bigint");
    assertThat(readMirror(id)).isEqualTo(versions);
  }

  /** An event for a copied row would insert a key that the mirror has. */
  private Map<Long, Long> readMirror(String id) throws Exception {
    Map<Long, Long> mirror = new HashMap<>();
    List<String> changes = new ArrayList<>();
    ReaderOptions options =
        new ReaderOptions("mirror").from(new StartPoint.Earliest()).untilNow(true);
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(directory.resolve("cluster"), options)) {
      while (!reader.isFinished()) {
        for (ChangeEvent event : reader.poll(Duration.ofSeconds(1))) {
          if (event instanceof ChangeEvent.SchemaChanged change && change.gtid() != null) {
            changes.add(change.rolloutId() + ": " + change.ddl());
          } else if (event instanceof ChangeEvent.RowChanged change) {
            assertThat(change.table()).isEqualTo("item");
            Row before = change.before();
            Row after = change.after();
            if (before != null) {
              assertThat(mirror.remove(before.getLong("id"))).isEqualTo(before.getLong("version"));
            }
            if (after != null) {
              assertThat(mirror.put(after.getLong("id"), after.getLong("version"))).isNull();
            }
          }
        }
      }
    }
    assertThat(changes).containsExactly(id + ": " + SQL);
    return mirror;
  }
}
