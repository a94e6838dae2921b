package io.schemalog.acceptance.query;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** One shard swaps two tables with equal definitions, which changes no fingerprint or hash. */
class TableSwapTest {
  private static final String ALL_ROWS = "SELECT id, source FROM live ORDER BY id";
  private static final String SWAPPED_ROW = "SELECT source FROM live WHERE id = 3";

  @Test
  void everyReadGetsTheTableThatNowHasTheName() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1);
        Connection reader = cluster.connect("orders");
        Connection transaction = cluster.connect("orders")) {
      for (String table : new String[] {"live", "spare"}) {
        // Key 1 is on shard 0, and key 3 on shard 1.
        cluster.execute(
            "orders",
            "CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, source TEXT)",
            "INSERT INTO %1$s VALUES (1, '%1$s')".formatted(table),
            "INSERT INTO %1$s VALUES (3, '%1$s')".formatted(table));
      }
      assertThat(queryRows(reader, ALL_ROWS)).containsExactly("1|live", "3|live");
      transaction.setAutoCommit(false);
      assertThat(queryRows(transaction, SWAPPED_ROW)).containsExactly("live");
      for (NodeName replica : cluster.findReplicas(1)) {
        cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(90_000));
      }

      cluster.execute("orders:1", "RENAME TABLE live TO hold, spare TO live, hold TO spare");

      assertThatThrownBy(() -> queryRows(reader, ALL_ROWS))
          .hasMessageContaining("swapped table 'live'");
      assertThatThrownBy(() -> cluster.queryRows("orders@replica", "SELECT COUNT(*) FROM spare"))
          .hasMessageContaining("swapped table 'spare'");
      assertThat(queryRows(reader, SWAPPED_ROW)).containsExactly("spare");
      assertThat(cluster.queryRows("orders@replica", SWAPPED_ROW)).containsExactly("spare");
      assertThatThrownBy(() -> queryRows(transaction, SWAPPED_ROW))
          .isInstanceOfSatisfying(
              SQLException.class,
              error ->
                  assertThat(error.getErrorCode()).isEqualTo(SqlError.SCHEMA_MISMATCH.number()));

      cluster.execute("orders:0", "RENAME TABLE live TO hold", "RENAME TABLE spare TO live");
      assertThat(queryRows(reader, ALL_ROWS)).containsExactly("1|spare", "3|spare");

      cluster.execute("orders", "CREATE TABLE replacement LIKE live");
      cluster.execute("orders:1", "RENAME TABLE live TO retired, replacement TO live");
      assertThat(queryRows(reader, ALL_ROWS)).containsExactly("1|spare");
    }
  }

  @Test
  void truncatedTableKeepsItsIdentity() throws Exception {
    String swap = "RENAME TABLE live TO hold, spare TO live, hold TO spare";
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      for (String shard : new String[] {"orders:0", "orders:1"}) {
        cluster.execute(
            shard,
            "CREATE TABLE live (id BIGINT PRIMARY KEY, source TEXT)",
            "CREATE TABLE spare LIKE live");
      }
      cluster.execute("orders", swap);
      cluster.execute("orders:1", "TRUNCATE live");
      assertThat(cluster.queryRows("orders", ALL_ROWS)).isEmpty();

      cluster.execute("orders:0", swap);
      assertThatThrownBy(() -> cluster.queryRows("orders", ALL_ROWS))
          .hasMessageContaining("swapped table 'live'");
    }
  }

  @Test
  void rotationIsRefusedButARepeatedCutOverIsNot() throws Exception {
    String rotation =
        "RENAME TABLE previous TO hold, live TO previous, spare TO live, hold TO spare";
    String[] cutOver = {"DROP TABLE previous", "RENAME TABLE live TO previous, spare TO live"};
    try (TestCluster cluster = TestCluster.start(2, 1, "transaction_mode=multi")) {
      cluster.execute(
          "orders",
          "CREATE TABLE live (id BIGINT PRIMARY KEY, source TEXT)",
          "CREATE TABLE spare LIKE live",
          "CREATE TABLE previous LIKE live");
      cluster.execute("orders", cutOver);
      cluster.execute("orders", "CREATE TABLE spare LIKE live");
      cluster.execute("orders:1", cutOver);
      assertThat(cluster.queryRows("orders", ALL_ROWS)).isEmpty();
      cluster.execute("orders:0", cutOver);
      cluster.execute("orders", "CREATE TABLE spare LIKE live", "DELETE FROM live");

      for (int count = 0; count < 2; count++) {
        cluster.execute("orders:1", rotation);
        assertThatThrownBy(() -> cluster.queryRows("orders", ALL_ROWS))
            .hasMessageContaining("swapped table 'live'");
        assertThatThrownBy(() -> cluster.execute("orders", "DELETE FROM live"))
            .hasMessageContaining("swapped table 'live'");
      }
      cluster.execute("orders:1", rotation);
      assertThat(cluster.queryRows("orders", ALL_ROWS)).isEmpty();
    }
  }
}
