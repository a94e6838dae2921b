package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failovers of shard 0's MySQL primary, and the loss of its servers, under routed statements. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class RoutedFailoverTest {
  private static final int ROUND_COUNT = Integer.getInteger("failover.rounds", 1);
  private static final AtomicLong LAST_ID = new AtomicLong();

  @TempDir private static Path directory;
  private static RoutedFleet fleet;
  private static ReplicaSet shard;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory);
    fleet.start(
        "CREATE TABLE entry (seller_id INT, id BIGINT, PRIMARY KEY (seller_id, id))",
        "CREATE TABLE epoch (seller_id INT PRIMARY KEY, number BIGINT)");
    fleet.executeOnShard(0, "INSERT INTO epoch VALUES (0, 0)");
    shard = fleet.shards.getFirst();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void plannedFailoverGivesNoErrorOutsideTransactions() throws Exception {
    try (Load load = new Load()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        load.waitForProgress();
        shard.switchOver();
        load.waitForProgress();
      }
      assertThat(load.errors).isEmpty();
    }
  }

  @Test
  void killedPrimaryLosesNoAcknowledgedWrite() throws Exception {
    try (Load load = new Load()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        load.waitForProgress();
        LocalMysql former = shard.failOver();
        load.advanceEpoch();
        load.waitForProgress();
        shard.rejoin(former);
        shard.waitForReplicas();
      }
      assertThat(load.errors).isSubsetOf("write 9005", "write 9002", "read 9002");
    }
  }

  /** The former primary stays writable, and the routers' connections to it stay open. */
  @Test
  void deposedPrimaryGivesNoStaleReadAndLosesNoAcknowledgedWrite() throws Exception {
    try (Load load = new Load()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        load.waitForProgress();
        LocalMysql former = shard.getPrimary();
        shard.promoteMostAdvancedReplica();
        load.advanceEpoch();
        load.waitForProgress();
        shard.rejoin(former);
        shard.waitForReplicas();
      }
      assertThat(load.errors).isSubsetOf("write 9005", "write 9002", "read 9002");
    }
  }

  @Test
  void formerPrimaryThatReturnsWritableGetsNoWrite() throws Exception {
    shard.waitForReplicas();
    LocalMysql former = shard.failOver();
    former.restart();
    var executed = ReplicaSet.queryExecutedSet(former);
    try (Load load = new Load()) {
      load.waitForProgress();
      assertThat(load.errors).isEmpty();
    }
    assertThat(ReplicaSet.queryExecutedSet(former)).isEqualTo(executed);
    shard.rejoin(former);
    shard.waitForReplicas();
  }

  @Test
  void transactionDoesNotContinueOnTheSuccessor() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN");
      execute(connection, "INSERT INTO entry VALUES (2, 1)");
      shard.switchOver();
      assertThatThrownBy(() -> execute(connection, "INSERT INTO entry VALUES (2, 2)"))
          .extracting("errorCode")
          .isIn(9002, 1213);
      execute(connection, "ROLLBACK");
      execute(connection, "INSERT INTO entry VALUES (2, 3)");
    }
    assertThat(fleet.queryDirectly(0, "SELECT id FROM entry WHERE seller_id = 2"))
        .containsExactly("3");
  }

  @Test
  void sessionWhoseServerBecameReadOnlyGetsOneErrorAndThenTheSuccessor() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN");
      queryRows(connection, "SELECT id FROM entry WHERE seller_id = 4");
      shard.getPrimary().execute("SET GLOBAL super_read_only = ON");
      try {
        assertThatThrownBy(() -> execute(connection, "INSERT INTO entry VALUES (4, 1)"))
            .extracting("errorCode")
            .isEqualTo(9002);
      } finally {
        shard.switchOver();
      }
      execute(connection, "ROLLBACK");
      execute(connection, "INSERT INTO entry VALUES (4, 2)");
    }
    assertThat(fleet.queryDirectly(0, "SELECT id FROM entry WHERE seller_id = 4"))
        .containsExactly("2");
  }

  @Test
  void killedServerFailsNoRead() throws Exception {
    try (Load load = new Load()) {
      load.waitForProgress();
      try {
        fleet.getNodes().kill(NodeName.server(0, 0));
        load.waitForProgress();
      } finally {
        fleet.getNodes().startAll();
      }
      assertThat(load.errors).isSubsetOf("write 9005");
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Readers and writers in autocommit. Closing it checks every answer that they have got. */
  private static final class Load implements AutoCloseable {
    private static final int CLIENT_COUNT = 4;

    final Set<String> errors = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> clients = new ArrayList<>();
    private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> refusedIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong readCount = new AtomicLong();
    private volatile long epoch;
    private volatile boolean isClosed;

    private interface Step {
      void run(Connection connection) throws SQLException;
    }

    Load() {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        startClient("read", this::readEpoch);
        startClient("write", this::insertEntry);
      }
    }

    /** Writes to the primary past the router. Every later read must see it. */
    void advanceEpoch() throws SQLException {
      long number = LAST_ID.incrementAndGet();
      fleet.executeOnShard(0, "UPDATE epoch SET number = " + number);
      epoch = number;
    }

    void waitForProgress() {
      long startNanos = System.nanoTime();
      long expectedReadCount = readCount.get() + 5L * CLIENT_COUNT;
      long expectedWriteCount = acknowledgedIds.size() + 5L * CLIENT_COUNT;
      Deadline deadline = Deadline.after(Duration.ofMinutes(2));
      while ((readCount.get() < expectedReadCount || acknowledgedIds.size() < expectedWriteCount)
          && clients.stream().noneMatch(Future::isDone)) {
        assertThat(deadline.hasPassed()).as("no progress, with %s", errors).isFalse();
        Futures.sleep(Duration.ofMillis(5));
      }
      System.out.printf("progress after %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
    }

    @Override
    public void close() throws SQLException {
      isClosed = true;
      threads.close();
      assertThat(clients).allSatisfy(Future::get);
      assertThat(Set.copyOf(fleet.queryDirectly(0, "SELECT id FROM entry WHERE seller_id = 0")))
          .matches(ids -> ids.containsAll(acknowledgedIds), "has every acknowledged write")
          .matches(ids -> refusedIds.stream().noneMatch(ids::contains), "has no refused write");
      System.out.printf(
          "%s reads, %d writes, errors %s%n", readCount, acknowledgedIds.size(), errors);
    }

    private void startClient(String kind, Step step) {
      clients.add(
          threads.submit(() -> {
            try (Connection connection = fleet.connect("orders")) {
              while (!isClosed) {
                try {
                  step.run(connection);
                } catch (SQLException e) {
                  errors.add(kind + " " + e.getErrorCode());
                }
              }
            }
            return null;
          }));
    }

    private void readEpoch(Connection connection) throws SQLException {
      long minNumber = epoch;
      List<String> rows = queryRows(connection, "SELECT number FROM epoch WHERE seller_id = 0");
      assertThat(Long.parseLong(rows.getFirst())).isGreaterThanOrEqualTo(minNumber);
      readCount.incrementAndGet();
    }

    private void insertEntry(Connection connection) throws SQLException {
      String id = Long.toString(LAST_ID.incrementAndGet());
      try {
        execute(connection, "INSERT INTO entry VALUES (0, " + id + ")");
        acknowledgedIds.add(id);
      } catch (SQLException e) {
        if (e.getErrorCode() != 9005) {
          refusedIds.add(id);
        }
        throw e;
      }
    }
  }
}
