package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients of a router see no error, no repeated write and no stale read when a server is lost. */
class FailoverTest {
  private static final int CLIENT_COUNT = 6;

  private static TestCluster cluster;

  private interface Fault {
    void inject(Runnable waitForProgress) throws Exception;
  }

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 2, "query_timeout=60s");
  }

  @AfterEach
  void waitForRecovery() {
    // A fault during another server's recovery would rightly make the shard wait.
    waitUntil(
        "all three servers answer",
        () -> cluster.getControl().getStatuses(NodeName.serversOf(0)).size() == 3);
    cluster.waitUntilServing();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SIGKILL", "SIGTERM"})
  void failsOverWhenThePrimaryExits(String signal) throws Exception {
    Consumer<NodeName> endProcess =
        signal.equals("SIGKILL") ? cluster.getNodes()::kill : cluster.getNodes()::stop;
    runCounters(
        "after_" + signal,
        waitForProgress -> {
          NodeName primary = cluster.findPrimary(0);
          endProcess.accept(primary);
          waitForProgress.run();
          cluster.getNodes().start(primary);
        });
  }

  @Test
  void eachReplicaIsPaused() throws Exception {
    runCounters(
        "witnessed",
        waitForProgress -> {
          for (NodeName replica : cluster.findReplicas(0)) {
            cluster.getNodes().pause(replica);
            waitForProgress.run();
            cluster.getNodes().resume(replica);
          }
        });
  }

  /** The old primary returns with a schema that is out of date. */
  @Test
  void thePrimaryIsPausedAndReturnsAfterASchemaChange() throws Exception {
    runCounters(
        "paused",
        waitForProgress -> {
          NodeName primary = cluster.findPrimary(0);
          cluster.getNodes().pause(primary);
          waitForProgress.run();
          cluster.execute("orders", "ALTER TABLE paused ADD note INT DEFAULT 7 AFTER id");
          try (Connection first = cluster.connect(0, "orders@replica");
              Connection second = cluster.connect(1, "orders")) {
            cluster.getNodes().resume(primary);
            for (int round = 0; round < 300; round++) {
              for (Connection connection : List.of(first, second)) {
                assertThat(queryRows(connection, "SELECT * FROM paused WHERE id = 0"))
                    .singleElement()
                    .asString()
                    .startsWith("0|7|");
              }
            }
          }
        });
  }

  @Test
  void anOpenTransactionIsRolledBackWithARetryableError() throws SQLException {
    cluster.execute("orders", "CREATE TABLE pending (id INT PRIMARY KEY)");
    try (Connection writing = cluster.connect("orders");
        Connection committing = cluster.connect("orders")) {
      execute(writing, "BEGIN", "INSERT INTO pending VALUES (1)");
      execute(committing, "BEGIN", "INSERT INTO pending VALUES (2)");
      NodeName primary = cluster.findPrimary(0);
      cluster.getNodes().kill(primary);
      cluster.execute("orders", "INSERT INTO pending VALUES (3)");
      cluster.getNodes().start(primary);
      assertFails(SqlError.NO_PRIMARY, () -> execute(writing, "INSERT INTO pending VALUES (4)"));
      assertFails(SqlError.NO_PRIMARY, () -> execute(committing, "COMMIT"));
    }
    assertThat(cluster.queryRows("orders", "SELECT id FROM pending")).containsExactly("3");
  }

  /** Runs {@code fault} while each client increments its own counter and reads it back. */
  private static void runCounters(String table, Fault fault) throws Exception {
    cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY, total INT)");
    AtomicBoolean stopped = new AtomicBoolean();
    List<AtomicInteger> totals = Stream.generate(AtomicInteger::new).limit(CLIENT_COUNT).toList();
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        int id = index;
        clients.add(
            threads.submit(() -> incrementUntilStopped(table, id, totals.get(id), stopped)));
      }
      Runnable waitForProgress =
          () -> {
            for (AtomicInteger total : totals) {
              int expected = total.get() + 20;
              waitUntil(
                  "every client makes progress",
                  () -> total.get() >= expected || clients.stream().anyMatch(Future::isDone));
            }
          };
      try {
        waitForProgress.run();
        fault.inject(waitForProgress);
        waitForProgress.run();
      } finally {
        stopped.set(true);
      }
    }
    clients.forEach(Futures::await);
  }

  private static Void incrementUntilStopped(
      String table, int id, AtomicInteger total, AtomicBoolean stopped) throws SQLException {
    String select = "SELECT total FROM " + table + " WHERE id = " + id;
    try (Connection writer = cluster.connect(id % 2, "orders");
        Connection reader = cluster.connect(1 - id % 2, "orders");
        Connection replica = cluster.connect(id % 2, "orders@replica")) {
      execute(writer, "INSERT INTO " + table + " (id, total) VALUES (" + id + ", 0)");
      while (!stopped.get()) {
        execute(writer, "UPDATE " + table + " SET total = total + 1 WHERE id = " + id);
        assertThat(queryRows(reader, select)).containsExactly("" + total.incrementAndGet());
        assertThat(queryRows(replica, select))
            .allMatch(row -> Integer.parseInt(row) <= total.get());
      }
    }
    return null;
  }
}
