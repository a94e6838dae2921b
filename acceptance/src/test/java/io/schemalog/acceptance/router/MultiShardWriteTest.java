package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Writes that span shards, which {@code transaction_mode: multi} allows. */
class MultiShardWriteTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1, "transaction_mode=multi");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void lastInsertIdIsTheFirstGeneratedKey() throws SQLException {
    try (Connection connection = cluster.connect("orders")) {
      execute(
          connection,
          "CREATE TABLE t (tenant INT, id INT AUTO_INCREMENT, n INT, PRIMARY KEY (tenant, id), KEY (id))");
      String spanningInsert =
          "INSERT INTO t VALUES (%d, -1, 1), (%d, NULL, 2)"
              .formatted(findKey(cluster, 0, 0), findKey(cluster, 1, 0));
      assertFails(SqlError.NOT_SUPPORTED, () -> execute(connection, spanningInsert));
      assertThat(queryRows(connection, "SELECT n FROM t")).isEmpty();

      execute(connection, "SET needs_generated_keys = OFF");
      for (int shard = 0; shard < 2; shard++) {
        execute(
            connection,
            "DELETE FROM t",
            "INSERT INTO t VALUES (%1$d, -1, 1), (%2$d, NULL, 2), (%1$d, NULL, 3)"
                .formatted(findKey(cluster, shard, 0), findKey(cluster, 1 - shard, 0)));

        String id = queryRows(connection, "SELECT LAST_INSERT_ID()").getFirst();
        assertThat(queryRows(connection, "SELECT n FROM t WHERE id = " + id)).containsExactly("2");
      }
    }
  }

  @Test
  void refusesALimitThatEachShardWouldApply() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE job (id INT PRIMARY KEY, state INT)",
        "INSERT INTO job VALUES (%d, 0), (%d, 0)"
            .formatted(findKey(cluster, 0, 0), findKey(cluster, 1, 0)));

    assertFails(
        SqlError.CROSS_SHARD_WRITE,
        () -> cluster.execute("orders", "UPDATE job SET state = 1 LIMIT 1"));
    assertFails(
        SqlError.CROSS_SHARD_WRITE,
        () -> cluster.execute("orders", "DELETE FROM job ORDER BY id LIMIT 1"));
    cluster.execute("orders:0", "DELETE FROM job LIMIT 1");

    assertThat(cluster.queryRows("orders", "SELECT state FROM job")).containsExactly("0");
  }
}
