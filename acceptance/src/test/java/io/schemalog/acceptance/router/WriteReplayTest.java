package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers with a failover mode must not take an unknown outcome for a lost connection. */
class WriteReplayTest {
  private static final List<String> URL_PREFIXES =
      List.of(
          "jdbc:mariadb:",
          "jdbc:mariadb:sequential:",
          "jdbc:mariadb:loadbalance:",
          "jdbc:mariadb:failover:",
          "jdbc:mariadb:replication:",
          "jdbc:mysql:",
          "jdbc:mysql:loadbalance:");

  @Test
  void aWriteWithAnUnknownOutcomeIsReportedAndNotSentAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "query_timeout=2s");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      cluster.execute("orders", "CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      List<Connection> connections = new ArrayList<>();
      for (String prefix : URL_PREFIXES) {
        String url = cluster.getJdbcUrl(0, "orders", "transactionReplay=true");
        Connection connection =
            DriverManager.getConnection(
                url.replace("jdbc:mysql:", prefix),
                ClusterDirectory.APPLICATION_USER,
                cluster.getPassword());
        execute(connection, "INSERT INTO counter VALUES (" + connections.size() + ", 0)");
        connections.add(connection);
      }

      // The requests wait in the primary's socket, and can run once it resumes.
      NodeName.serversOf(0).forEach(cluster.getNodes()::pause);
      List<Future<String>> outcomes = new ArrayList<>();
      for (Connection connection : connections) {
        int id = outcomes.size();
        outcomes.add(executor.submit(() -> incrementCounter(connection, id)));
      }
      List<String> reported = new ArrayList<>();
      for (Future<String> outcome : outcomes) {
        reported.add(outcome.get());
      }
      NodeName.serversOf(0).forEach(cluster.getNodes()::resume);

      assertThat(reported).isEqualTo(Collections.nCopies(URL_PREFIXES.size(), "9005 HY000"));
      cluster.waitUntilServing();
      TestCluster.waitUntil("the shard answers", () -> canRead(cluster));
      for (Connection connection : connections) {
        try (connection) {
          assertThat(TestCluster.queryRows(connection, "SELECT id FROM counter WHERE total > 1"))
              .isEmpty();
        }
      }
    }
  }

  @Test
  void aStoppingRouterCausesNoReplayOfACommittedWrite() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2)) {
      cluster.execute(
          "orders",
          "CREATE TABLE counter (id INT PRIMARY KEY, total INT)",
          "INSERT INTO counter VALUES (0, 0), (1, 0)");
      String url =
          "jdbc:mariadb:sequential://%s,%s/orders?transactionReplay=true"
              .formatted(getAddress(cluster, 1), getAddress(cluster, 0));
      try (Connection idle =
              DriverManager.getConnection(
                  url, ClusterDirectory.APPLICATION_USER, cluster.getPassword());
          Connection busy =
              DriverManager.getConnection(
                  url, ClusterDirectory.APPLICATION_USER, cluster.getPassword())) {
        assertThat(List.of(incrementCounter(idle, 0), incrementCounter(busy, 1)))
            .containsOnly("success");
        ProcessHandle router = cluster.getNodes().findProcess(NodeName.router(1)).orElseThrow();
        router.destroy();
        int successCount = 1;
        while (cluster.getNodes().findProcess(NodeName.router(1)).isPresent()) {
          successCount += incrementCounter(busy, 1).equals("success") ? 1 : 0;
        }
        incrementCounter(idle, -1);

        assertThat(cluster.queryRows("orders", "SELECT total FROM counter ORDER BY id"))
            .containsExactly("1", String.valueOf(successCount));
      }
    }
  }

  @Test
  void aStoppingRouterCausesNoReplayOfARolledBackTransaction() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2)) {
      cluster.execute("orders", "CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      String url =
          "jdbc:mariadb:sequential://%s,%s/orders?transactionReplay=true"
              .formatted(getAddress(cluster, 1), getAddress(cluster, 0));
      try (Connection writer =
          DriverManager.getConnection(
              url, ClusterDirectory.APPLICATION_USER, cluster.getPassword())) {
        writer.setAutoCommit(false);
        execute(writer, "INSERT INTO counter VALUES (1, 0)");
        cluster.execute("orders", "ALTER TABLE counter ADD UNIQUE (id, total)");
        assertThatThrownBy(writer::commit).isInstanceOf(SQLTransactionRollbackException.class);
        startRouterShutdown(cluster);
        var _ = catchThrowable(() -> writer.setAutoCommit(true));

        assertThat(cluster.queryRows("orders", "SELECT id FROM counter")).isEmpty();
      }
    }
  }

  @Test
  void aBrokenConnectionCausesNoReplayAfterAFailedCommit() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        Connection writer = connectWithInterceptor(cluster, 0)) {
      execute(writer, "CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      writer.setAutoCommit(false);
      execute(writer, "INSERT INTO counter VALUES (1, 0)");
      cluster.execute("orders", "ALTER TABLE counter ADD UNIQUE (id, total)");
      assertThatThrownBy(writer::commit).isInstanceOf(SQLTransactionRollbackException.class);

      breakConnectionAtNextWrite();
      var _ = catchThrowable(() -> writer.setAutoCommit(true));
      assertThat(cluster.queryRows("orders", "SELECT id FROM counter")).isEmpty();
    } finally {
      InterceptingSocketFactory.INTERCEPTOR.remove();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "INSERT INTO counter VALUES (2, 0)"})
  void aFinalRefusalCausesNoReplayOfTheRolledBackTransaction(String sql) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        Connection writer = connectWithInterceptor(cluster, 0)) {
      cluster.execute("orders", "CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      execute(writer, "BEGIN", "INSERT INTO counter VALUES (1, 0)");
      cluster.execute("orders", "ALTER TABLE counter ADD UNIQUE (id, total)");
      assertThat(incrementCounter(writer, 1)).isEqualTo("9001 40001");
      TestCluster.waitUntil(
          "the guard ends",
          () ->
              catchThrowable(() -> execute(writer, sql)).getMessage().contains("connect again")
                  || sql.equals("COMMIT"));

      breakConnectionAtNextWrite();
      var _ = catchThrowable(() -> execute(writer, "BEGIN"));
      assertThat(cluster.queryRows("orders", "SELECT id FROM counter")).isEmpty();
    } finally {
      InterceptingSocketFactory.INTERCEPTOR.remove();
    }
  }

  @Test
  void aStoppingRouterFinishesABatchThatArrivesInParts() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2);
        Connection writer = connectWithInterceptor(cluster, 1);
        Statement batch = writer.createStatement()) {
      execute(writer, "CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      for (int id = 1; id <= 2; id++) {
        batch.addBatch("INSERT INTO counter VALUES (" + id + ", 0)");
      }
      AtomicInteger packetCount = new AtomicInteger();
      ByteArrayOutputStream packets = new ByteArrayOutputStream();
      InterceptingSocketFactory.INTERCEPTOR.set((output, bytes, offset, length) -> {
        packets.write(bytes, offset, length);
        if (packetCount.incrementAndGet() == 2) {
          InterceptingSocketFactory.INTERCEPTOR.remove();
          output.write(packets.toByteArray(), 0, packets.size() - 1);
          TestCluster.waitUntil("the first row is stored", () -> canRead(cluster));
          startRouterShutdown(cluster);
          output.write(bytes[offset + length - 1]);
        }
      });

      assertThat(batch.executeBatch()).containsExactly(1, 1);
      assertThat(packetCount).hasValue(2);
    } finally {
      InterceptingSocketFactory.INTERCEPTOR.remove();
    }
  }

  private static Connection connectWithInterceptor(TestCluster cluster, int router)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mariadb:sequential://%s/orders?transactionReplay=true&%s"
            .formatted(getAddress(cluster, router), InterceptingSocketFactory.URL_OPTION),
        ClusterDirectory.APPLICATION_USER,
        cluster.getPassword());
  }

  private static void startRouterShutdown(TestCluster cluster) {
    cluster.getNodes().findProcess(NodeName.router(1)).orElseThrow().destroy();
    TestCluster.waitUntil(
        "the router refuses connections",
        () ->
            catchThrowable(() ->
                DriverManager.getConnection(
                        cluster.getJdbcUrl(1, "orders"),
                        ClusterDirectory.APPLICATION_USER,
                        cluster.getPassword())
                    .close())
                != null);
  }

  private static String getAddress(TestCluster cluster, int router) {
    return URI.create(cluster.getJdbcUrl(router, "orders", "").substring("jdbc:".length()))
        .getAuthority();
  }

  private static String incrementCounter(Connection connection, int id) {
    try {
      execute(connection, "UPDATE counter SET total = total + 1 WHERE id = " + id);
      return "success";
    } catch (SQLException e) {
      return e.getErrorCode() + " " + e.getSQLState();
    }
  }

  private static boolean canRead(TestCluster cluster) {
    try {
      return !cluster.queryRows("orders", "SELECT id FROM counter").isEmpty();
    } catch (SQLException _) {
      return false;
    }
  }

  private static void breakConnectionAtNextWrite() {
    InterceptingSocketFactory.INTERCEPTOR.set((output, _, _, _) -> {
      InterceptingSocketFactory.INTERCEPTOR.remove();
      output.close();
    });
  }
}
