package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Statements beyond a limit are refused, and exhaust no heap of 128 MB. The last test fills the
 * shard.
 */
@TestMethodOrder(MethodOrderer.MethodName.class)
class SmallHeapTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1, "server_heap=128MB", "router_heap=128MB");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void checkServersRun() {
    cluster.getNodes().requireRunning(NodeName.serversOf(0));
  }

  @Test
  void refusesJsonDocumentsBeyondLimits() throws SQLException {
    cluster.execute("orders", "CREATE TABLE document (id INT PRIMARY KEY, body JSON)");
    assertRefused(9008, () -> insertDocument("[" + "{},".repeat(2_000_000) + "1]"));
    assertRefused(1197, () -> insertDocument("[" + "1e14,".repeat(400_000) + "1]"));
    assertRefused(
        9008,
        () ->
            insertDocument(
                IntStream.range(0, 400_000)
                    .mapToObj(key -> "\"" + key + "\":0")
                    .collect(Collectors.joining(",", "{", "}"))));

    insertDocument("[" + "{\"b\":1,\"a\":[]},".repeat(120_000) + "1]");
    assertThat(cluster.queryRows("orders", "SELECT body FROM document").getFirst())
        .startsWith("[{\"a\": [], \"b\": 1}, {")
        .endsWith("}, 1]");
  }

  @Test
  void refusesPreparedStatementsBeyondTheirShareOfTheHeap() throws SQLException {
    try (Connection connection =
        cluster.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
      String prefix = "SELECT id FROM document WHERE id IN (" + "?,".repeat(5000);
      assertRefused(
          1461,
          () -> {
            for (int index = 0; index < 2000; index++) {
              connection.prepareStatement(prefix + "?,".repeat(index) + "0)");
            }
          });
      assertThat(TestCluster.queryRows(connection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void refusesStatementsOnFullShard() throws SQLException {
    cluster.execute("orders", "CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT)");
    String insert =
        "INSERT INTO note (body) VALUES "
            + String.join(",", Collections.nCopies(500, "('" + "x".repeat(1000) + "')"));
    assertRefused(
        1114,
        () -> cluster.execute("orders", Collections.nCopies(200, insert).toArray(String[]::new)));

    assertRefused(1104, () -> cluster.queryRows("orders", "SELECT * FROM note"));
    assertRefused(1104, () -> cluster.queryRows("orders", "SELECT * FROM note ORDER BY body"));
    assertRefused(1197, () -> cluster.execute("orders", "UPDATE note SET body = 'y'"));
    assertThat(cluster.queryRows("orders", "SELECT * FROM note LIMIT 3000")).hasSize(3000);
  }

  private static void insertDocument(String json) throws SQLException {
    cluster.execute("orders", "INSERT INTO document VALUES (1, '" + json + "')");
  }

  private static void assertRefused(int expectedErrorNumber, ThrowingCallable statement) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(statement)
        .satisfies(error ->
            assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(expectedErrorNumber));
  }
}
