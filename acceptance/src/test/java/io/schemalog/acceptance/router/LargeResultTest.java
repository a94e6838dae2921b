package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Results near and beyond the limits of a router with the smallest heap. */
class LargeResultTest {
  private static final int SHARD_COUNT = 4;
  private static final int ROWS_PER_INSERT = 200;
  private static final int INSERTS_PER_SHARD = 140;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(SHARD_COUNT, 1, "router_heap=64MB", "router_threads=1");
    cluster.execute("orders", "CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT)");
    String insert =
        "INSERT INTO note (body) VALUES "
            + String.join(
                ",", Collections.nCopies(ROWS_PER_INSERT, "('" + "x".repeat(1000) + "')"));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      try (Connection loader =
          cluster.connect("orders:" + shard, "sessionVariables=needs_generated_keys=OFF")) {
        RouterFixtures.execute(
            loader, Collections.nCopies(INSERTS_PER_SHARD, insert).toArray(String[]::new));
      }
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusedLockingReadDoesNotPermitALostUpdate() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE stock (id INT AUTO_INCREMENT PRIMARY KEY, quantity INT, body MEDIUMTEXT)");
    try (Connection connection = cluster.connect("orders:0")) {
      String insert =
          "INSERT INTO stock (quantity, body) VALUES (0, '" + "x".repeat(100_000) + "')";
      execute(connection, Collections.nCopies(30, insert).toArray(String[]::new));
      execute(connection, "BEGIN", "SELECT quantity FROM stock");
      cluster.execute("orders:0", "UPDATE stock SET quantity = 5");

      assertFails(
          SqlError.RESULT_TOO_LARGE, () -> execute(connection, "SELECT * FROM stock FOR UPDATE"));

      assertFails(SqlError.CONFLICT, () -> execute(connection, "UPDATE stock SET quantity = 1"));
    }
  }

  @Test
  void resultLargerThanTheHeapLeavesOtherTransactionsOpen() throws SQLException {
    cluster.execute("orders", "CREATE TABLE entry (id INT AUTO_INCREMENT PRIMARY KEY)");
    List<Connection> writers = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writers.add(cluster.connect("orders:" + shard));
      execute(writers.getLast(), "BEGIN", "INSERT INTO entry VALUES ()");
    }

    for (int attempt = 0; attempt < 5; attempt++) {
      assertFails(
          SqlError.RESULT_TOO_LARGE, () -> cluster.queryRows("orders", "SELECT * FROM note"));
    }

    for (Connection writer : writers) {
      try (writer) {
        assertFails(SqlError.RESULT_TOO_LARGE, () -> execute(writer, "SELECT * FROM note"));
        execute(writer, "COMMIT");
      }
    }
    assertThat(cluster.queryRows("orders", "SELECT * FROM entry")).hasSize(SHARD_COUNT);
  }

  /** In a heap of this size, ZGC would give 2 MiB to each of these values. */
  @Test
  void concurrentStatementsAndResultsOfOneLargePageSucceedOrAreRetryable() throws Exception {
    String text = "x".repeat(270_000);
    cluster.execute("orders", "CREATE TABLE page (id INT PRIMARY KEY, body LONGTEXT)");
    cluster.execute("orders", "INSERT INTO page VALUES (1, '" + text + "')");
    for (String sql :
        List.of(
            "SELECT body FROM page WHERE id = 1",
            "SELECT id FROM page WHERE id = 1 AND body = '" + text + "€'",
            "SELECT id FROM page WHERE id = 1 AND body IN ("
                + ("'" + "x".repeat(132_000) + "€',").repeat(15)
                + "'')")) {
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        Callable<Integer> client = () -> countSuccesses(sql);
        int successCount = 0;
        for (Future<Integer> result : executor.invokeAll(Collections.nCopies(64, client))) {
          successCount += result.get();
        }
        assertThat(successCount).isPositive();
      }
    }
  }

  @Test
  void statementThatCanNeverFitIsNotRetryable() throws SQLException {
    IntFunction<String> sql =
        n -> "SELECT id FROM note WHERE id = 1 AND body = '" + "x".repeat(n) + "'";
    cluster.execute("orders", sql.apply(2_000_000));
    for (int length : List.of(2_100_000, 16_000_000)) {
      assertFails(SqlError.LIMIT_EXCEEDED, () -> cluster.execute("orders", sql.apply(length)));
    }
  }

  private static int countSuccesses(String sql) throws SQLException {
    int successCount = 0;
    try (Connection connection = cluster.connect("orders")) {
      for (int attempt = 0; attempt < 10; attempt++) {
        try {
          execute(connection, sql);
          successCount++;
        } catch (SQLException error) {
          assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("40001");
        }
      }
    }
    return successCount;
  }

  /** The results together exceed the heap, so a reservation that is not released fails the test. */
  @Test
  void mergesResultsNearTheLimitRepeatedly() throws SQLException {
    List<String> sortedIds =
        cluster.queryRows("orders", "SELECT id FROM note").stream()
            .sorted(Comparator.comparingInt(Integer::parseInt))
            .toList();
    assertThat(sortedIds).hasSize(SHARD_COUNT * INSERTS_PER_SHARD * ROWS_PER_INSERT);
    assertThat(cluster.queryRows("orders", "SELECT id FROM note ORDER BY id DESC"))
        .isEqualTo(sortedIds.reversed());

    for (int offset = 0; offset < 50; offset++) {
      String range =
          "id BETWEEN %s AND %s".formatted(sortedIds.get(offset), sortedIds.get(offset + 1499));
      assertThat(cluster.queryRows("orders", "SELECT * FROM note WHERE " + range + " ORDER BY id"))
          .map(row -> row.substring(0, row.indexOf('|')))
          .isEqualTo(sortedIds.subList(offset, offset + 1500));
    }
  }
}
