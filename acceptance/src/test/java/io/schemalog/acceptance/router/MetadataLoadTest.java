package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Expensive metadata queries neither end a router nor delay its other queries. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MetadataLoadTest {
  private static final String STARS =
      "SELECT " + "*,".repeat(28_000) + "* FROM information_schema.columns";

  private final TestCluster cluster = TestCluster.start(1, 1, "router_heap=128MB");

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void nestedUnionsFailAlone() throws SQLException {
    String union = "SELECT 1 AS a";
    for (int depth = 0; depth < 30; depth++) {
      union = "SELECT a FROM ((SELECT 1 AS a) UNION " + union + ") t";
    }
    assertFailsAlone(union + ", information_schema.schemata");
  }

  @Test
  void repeatedStarsFailAlone() throws SQLException {
    assertFailsAlone(
        IntStream.range(0, 200)
            .mapToObj(index -> ", information_schema.tables t" + index)
            .collect(Collectors.joining("", STARS, "")));
  }

  /** The parsed form of each is over 30 times as large as its text. */
  @Test
  void preparedQueriesRetainOnlyTheirText() throws SQLException {
    try (Connection connection = cluster.connect("orders", "useServerPrepStmts=true")) {
      for (int index = 0; index < 100; index++) {
        connection.prepareStatement(STARS + " LIMIT " + index);
      }
      assertThat(TestCluster.queryRows(connection, "SHOW TABLES")).isEmpty();
    }
  }

  /** On the query loop, each key lookup would wait for one statement of every other client. */
  @Test
  void showTablesDoesNotDelayKeyLookups() throws Exception {
    int clientCount = 40;
    int repeatCount = 10;
    List<String> creations = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      creations.add("CREATE TABLE " + "a".repeat(60) + index + " (id INT PRIMARY KEY)");
    }
    cluster.execute("orders:0", creations.toArray(String[]::new));
    cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
    String show = "SHOW TABLES LIKE '%" + "_".repeat(30) + "b'";
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      connections.add(cluster.connect("orders"));
    }
    try (Connection probe = cluster.connect("orders");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 500; index++) {
        TestCluster.queryRows(probe, "SELECT id FROM item WHERE id = 1");
      }
      List<Future<?>> clients = new ArrayList<>();
      for (Connection connection : connections) {
        clients.add(
            executor.submit(() -> {
              try (connection) {
                for (int index = 0; index < repeatCount; index++) {
                  assertThat(TestCluster.queryRows(connection, show)).isEmpty();
                }
              }
              return null;
            }));
      }
      int lookupCount = 0;
      for (; !clients.stream().allMatch(Future::isDone); lookupCount++) {
        TestCluster.queryRows(probe, "SELECT id FROM item WHERE id = 1");
      }
      for (Future<?> client : clients) {
        client.get();
      }
      assertThat(lookupCount).isGreaterThan(5 * repeatCount);
    }
  }

  private void assertFailsAlone(String sql) throws SQLException {
    try (Connection connection = cluster.connect("orders", "socketTimeout=60000")) {
      assertFails(SqlError.LIMIT_EXCEEDED, () -> TestCluster.queryRows(connection, sql));
      assertThat(TestCluster.queryRows(connection, "SELECT 1 FROM information_schema.schemata"))
          .hasSize(2);
    }
  }
}
