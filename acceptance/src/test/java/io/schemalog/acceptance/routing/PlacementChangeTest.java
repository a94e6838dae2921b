package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.faults.PartitionableNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a placement rule while routers that are live, paused and cut off keep writing. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class PlacementChangeTest {
  private static final String OTHER_RULES =
      ", {tables: ['*'], column: seller_id, function: modulo}";
  private static final String OLD_RULES =
      "{tables: [sale], column: seller_id, function: modulo}" + OTHER_RULES;
  private static final String NEW_RULES =
      "{tables: [sale, sale_log], column: id, function: modulo}" + OTHER_RULES;
  private static final String EXECUTORS = System.getProperty("executors", "routers");
  private static final int LIVE = 0;
  private static final int PAUSED = 1;
  private static final int CUT_OFF = 2;
  private static final int ROUTER_COUNT = 3;

  private final AtomicInteger lastId = new AtomicInteger();
  private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unknownIds = ConcurrentHashMap.newKeySet();
  private final AtomicIntegerArray writeCounts = new AtomicIntegerArray(ROUTER_COUNT);
  private final AtomicBoolean isStopped = new AtomicBoolean();
  @TempDir private Path directory;

  @Test
  void noRouterWritesByTheFormerRules() throws Exception {
    try (ChangingFleet mysql =
            ChangingFleet.startMysql(
                directory,
                2,
                "CREATE TABLE sale (id INT PRIMARY KEY, seller_id INT)",
                "CREATE TABLE sale_log (id INT, seller_id INT)",
                "CREATE TABLE item (seller_id INT)",
                "CREATE TABLE refund (seller_id INT)",
                "CREATE TRIGGER log_refund AFTER INSERT ON refund FOR EACH ROW INSERT INTO sale_log VALUES (NEW.seller_id + 1, NEW.seller_id)");
        PartitionableNetwork network =
            new PartitionableNetwork(
                mysql.createCluster(
                    2,
                    OLD_RULES,
                    ROUTER_COUNT,
                    Settings.DEFAULTS
                        .with("query_executors", EXECUTORS)
                        .with("servers_per_process", "2")));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Path clusterFile = ClusterDirectory.getClusterFile(mysql.getCluster());
      String oldFile = Files.readString(clusterFile);
      mysql.fleet().runCommand("cluster", "up").requireSuccess();
      List<Future<?>> writers = new ArrayList<>();
      try {
        for (int writer = 0; writer < 2 * ROUTER_COUNT; writer++) {
          Connection connection = mysql.connect(writer % ROUTER_COUNT, "orders");
          writers.add(
              threads.submit(
                  createWriter(connection, writer % ROUTER_COUNT, writer >= ROUTER_COUNT)));
        }
        awaitWrites();
        changeRules(mysql, network);
        awaitWrites();
      } finally {
        isStopped.set(true);
        mysql.fleet().getNodes().resume(NodeName.router(PAUSED));
      }
      for (Future<?> writer : writers) {
        writer.get();
      }

      LocalCluster nodes = mysql.fleet().getNodes();
      nodes.kill(NodeName.router(LIVE));
      Files.writeString(clusterFile, oldFile);
      Files.delete(mysql.getCluster().resolve("stored-cluster.yaml"));
      mysql.fleet().runCommand("cluster", "start", "router" + LIVE).requireSuccess();
      try (Connection connection = mysql.connect(LIVE, "orders")) {
        insertSale(connection, LIVE, /* usesTransaction= */ false);
        assertThat(acknowledgedIds).contains(lastId.get());
      }
      checkRows(mysql);
    }
  }

  private void changeRules(ChangingFleet mysql, PartitionableNetwork network) throws Exception {
    LocalCluster nodes = mysql.fleet().getNodes();
    List<NodeConfig> servers = nodes.getDirectory().config().servers();
    servers.forEach(server -> network.block("router" + CUT_OFF, server.name().toString()));
    servers.forEach(server -> network.block(server.name().toString(), "router" + CUT_OFF));
    Deadline leaseEnd = Deadline.after(ConfigRevision.LEASE_DURATION);

    CommandResult refusal = mysql.applyFile(2, NEW_RULES);
    assertThat(refusal.exitStatus()).isOne();
    assertThat(refusal.errors()).contains("table 'sale' has rows with id = ", "--pause");

    try (Connection live = mysql.connect(LIVE, "orders");
        Connection late = mysql.connect(LIVE, "orders");
        Connection paused = mysql.connect(PAUSED, "orders");
        Connection cutOff = mysql.connect(EXECUTORS.equals("routers") ? CUT_OFF : LIVE, "orders")) {
      // MySQL extends the lease of a router that reaches no Schemalog server.
      waitUntil(leaseEnd::hasPassed);
      execute(cutOff, "INSERT INTO item VALUES (1)");
      execute(live, "BEGIN", "INSERT INTO refund VALUES (2)", "ROLLBACK");
      execute(late, "BEGIN", "SELECT * FROM item WHERE seller_id = 0");
      nodes.pause(NodeName.router(PAUSED));

      assertThat(mysql.applyFile(2, NEW_RULES, "--pause").requireSuccess()).contains("Paused");
      assertError(live, "INSERT INTO sale VALUES (0, 1)", 9001, "being changed");
      assertError(live, "SELECT COUNT(*) FROM sale", 9001, "being changed");
      assertError(live, "ALTER TABLE sale ADD note INT", 9001, "being changed");
      assertError(live, "INSERT INTO refund VALUES (2)", 1235, "log_refund");
      assertError(late, "INSERT INTO item VALUES (0)", 9001, "rules have changed");
      assertThat(queryRows(live, "SELECT COUNT(*) FROM item")).containsExactly("1");
      moveRows(mysql);
      mysql.applyFile(2, NEW_RULES).requireSuccess();
      assertError(live, "INSERT INTO refund VALUES (2)", 1235, "log_refund");

      nodes.resume(NodeName.router(PAUSED));
      int id = Collections.min(acknowledgedIds);
      assertThat(queryRows(paused, "SELECT seller_id - id FROM sale WHERE id = " + id))
          .containsExactly("1");
    }
    network.heal(0, /* deliversHeldBytes= */ true);
    network.heal(1, /* deliversHeldBytes= */ true);
  }

  private static void moveRows(ChangingFleet mysql) throws SQLException {
    for (int shard = 0; shard < 2; shard++) {
      String condition = " FROM sale WHERE id % 2 <> " + shard;
      List<String> rows =
          mysql
              .fleet()
              .queryDirectly(shard, "SELECT CONCAT('(', id, ',', seller_id, ')')" + condition);
      try (Connection target = mysql.connect(LIVE, "orders:" + (1 - shard))) {
        execute(target, "INSERT INTO sale VALUES " + String.join(",", rows));
      }
      mysql.fleet().executeOnShard(shard, "DELETE" + condition);
    }
  }

  private void checkRows(ChangingFleet mysql) throws SQLException {
    List<Integer> storedIds = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      assertThat(mysql.fleet().queryDirectly(shard, "SELECT id FROM sale WHERE id % 2 <> " + shard))
          .isEmpty();
      mysql
          .fleet()
          .queryDirectly(shard, "SELECT id FROM sale")
          .forEach(id -> storedIds.add(Integer.parseInt(id)));
    }
    storedIds.removeAll(unknownIds);
    assertThat(storedIds.stream().sorted()).isEqualTo(acknowledgedIds.stream().sorted().toList());
  }

  private void awaitWrites() throws Exception {
    for (int router = 0; router < ROUTER_COUNT; router++) {
      int number = router;
      int expectedCount = writeCounts.get(router) + 5;
      waitUntil(() -> writeCounts.get(number) >= expectedCount);
    }
  }

  private Callable<Boolean> createWriter(
      Connection connection, int router, boolean usesTransaction) {
    return () -> {
      try (connection) {
        while (!isStopped.get()) {
          insertSale(connection, router, usesTransaction);
          Futures.sleep(Duration.ofMillis(10));
        }
      }
      return true;
    };
  }

  /** The two rules put each row on different shards. */
  private void insertSale(Connection connection, int router, boolean usesTransaction)
      throws SQLException {
    int id = lastId.incrementAndGet();
    String insert = "INSERT INTO sale VALUES (%d, %d)".formatted(id, id + 1);
    try {
      execute(
          connection,
          usesTransaction ? new String[] {"BEGIN", insert, "COMMIT"} : new String[] {insert});
      acknowledgedIds.add(id);
      writeCounts.incrementAndGet(router);
    } catch (SQLException e) {
      if (e.getErrorCode() == 9005) {
        unknownIds.add(id);
      } else if (!"40001".equals(e.getSQLState())) {
        throw e;
      }
      execute(connection, "ROLLBACK");
    }
  }
}
