package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What clients and operators see of a column with two names. Id 1 is on shard 0, and 3 on 1. */
class AliasTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void bothNamesWorkOnLaggingReplicasAndAfterRestart() throws SQLException {
    createTable("item");
    setApplyDelay(90_000);
    String id =
        startCanary("ALTER TABLE item CHANGE id item_id BIGINT, RENAME COLUMN price TO cost");
    for (String names : List.of("id, price", "item_id, cost")) {
      try (Connection replica = cluster.connect(1, "orders@replica")) {
        cluster.execute(
            "orders",
            "UPDATE item SET price = 11 WHERE item_id = 1",
            "UPDATE item SET cost = 31 WHERE id = 3");
        // The rows from before the delay show that the replicas have answered.
        assertThat(
                queryRows(replica, "SELECT " + names + " FROM item WHERE price > 0 ORDER BY cost"))
            .containsExactly("1|10", "3|30");
      }
    }
    setApplyDelay(0);
    assertBothNamesWork();

    cluster.getNodes().killAll();
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
    assertBothNamesWork();
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    assertBothNamesWork();

    cluster.runCommand("rollout", "complete", id).requireSuccess();
    try (Connection connection = cluster.connect(1, "orders")) {
      assertFails(SqlError.UNKNOWN_COLUMN, () -> queryRows(connection, "SELECT price FROM item"));
      assertThat(
              formatRows(
                  connection
                      .createStatement()
                      .executeQuery("SELECT * FROM item WHERE item_id = 1")))
          .containsExactly("item_id=1 cost=11");
    }
  }

  private static void assertBothNamesWork() throws SQLException {
    for (int router = 0; router < 2; router++) {
      try (Connection connection = cluster.connect(router, "orders", "useServerPrepStmts=true")) {
        for (int key : List.of(1, 3)) {
          execute(
              connection,
              "DELETE FROM item WHERE item_id = " + key,
              "INSERT INTO item (cost, item_id) VALUES (0, " + key + ")",
              "INSERT INTO item (id, price) VALUES ("
                  + key
                  + ", 1) ON DUPLICATE KEY UPDATE cost = VALUES(price) + 10 * id",
              "INSERT INTO item (id, price) VALUES (%d, 0) AS n ON DUPLICATE KEY UPDATE cost = price + n.cost"
                  .formatted(key));
          assertFails(
              SqlError.UNKNOWN_COLUMN,
              () ->
                  execute(
                      connection,
                      "INSERT INTO item (id) VALUES (1) AS n ON DUPLICATE KEY UPDATE cost = n.cost"));
          assertFails(
              SqlError.COLUMN_SPECIFIED_TWICE,
              () ->
                  execute(
                      connection, "INSERT INTO item (id, price, cost) VALUES (" + key + ", 1, 2)"));
          ResultSetMetaData metadata =
              connection
                  .prepareStatement("SELECT price, cost FROM item WHERE id = " + key)
                  .executeQuery()
                  .getMetaData();
          assertThat(List.of(metadata.getColumnName(1), metadata.getColumnName(2)))
              .containsExactly("price", "cost");
        }
        assertThat(
                formatRows(
                    connection.prepareStatement("SELECT * FROM item ORDER BY cost").executeQuery()))
            .containsExactly("id=1 price=11", "id=3 price=31");
        assertThat(queryRows(connection, "SELECT SUM(price), MAX(cost) FROM item"))
            .containsExactly("42|31");
        assertThat(
                queryRows(
                    connection,
                    "SELECT column_name FROM information_schema.columns WHERE table_name = 'item' ORDER BY ordinal_position"))
            .containsExactly("id", "price");
        assertThat(queryRows(connection, "SHOW CREATE TABLE item").getFirst())
            .contains("`price`", "KEY (`id`)")
            .doesNotContain("cost");
      }
    }
  }

  @Test
  void diffShowsStoredNamesAndEventsKeepOldOnes() throws SQLException {
    createTable("offer");
    String id = startCanary("ALTER TABLE offer RENAME COLUMN price TO cost");
    cluster.execute(
        "orders",
        "UPDATE offer SET price = 11 WHERE id = 1",
        "UPDATE offer SET cost = 31 WHERE id = 3");

    assertThat(cluster.runCommand("schema", "diff").output())
        .contains("column name: ", "alias of column")
        .doesNotContain("! ", "+ column");
    assertThat(
            cluster
                .runCommand("stream", "--from", "earliest", "--until", "now", "--tables", "offer")
                .requireSuccess())
        .contains("{\"id\":1,\"price\":11}", "{\"id\":3,\"price\":31}", "\"alias\":\"cost\"");

    cluster.runCommand("rollout", "revert", id, "--wait").requireSuccess();
    assertThat(cluster.queryRows("orders", "SELECT price FROM offer ORDER BY id"))
        .containsExactly("11", "31");
    assertFails(
        SqlError.UNKNOWN_COLUMN, () -> cluster.queryRows("orders", "SELECT cost FROM offer"));
  }

  @Test
  void readOfAllColumnsMergesShardsThatHaveAndLackTheAlias() throws SQLException {
    createTable("bid");
    String id = startCanary("ALTER TABLE bid RENAME COLUMN price TO cost");
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    cluster.execute("orders:1", "ALTER TABLE bid RENAME COLUMN cost TO cost");

    assertThat(cluster.queryRows("orders", "SELECT * FROM bid ORDER BY cost"))
        .containsExactly("1|10", "3|30");

    cluster.execute("orders:1", "ALTER TABLE bid ADD price INT DEFAULT 7");
    assertFails(
        SqlError.SCHEMA_MISMATCH, () -> cluster.queryRows("orders", "SELECT price FROM bid"));
    cluster.execute("orders", "DROP TABLE bid");
  }

  private static void createTable(String name) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, price INT)",
        "INSERT INTO " + name + " VALUES (1, 10)",
        "INSERT INTO " + name + " VALUES (3, 30)");
    TestCluster.waitUntil(
        "the replicas have the rows",
        () ->
            IntStream.range(0, 2)
                .allMatch(shard ->
                    cluster.getControl().getStatuses(NodeName.serversOf(shard)).values().stream()
                            .map(ControlResponse.Status::appliedPosition)
                            .distinct()
                            .count()
                        == 1));
  }

  private static String startCanary(String sql) {
    return cluster
        .runCommand(
            "rollout", "start", "--sql", sql, "--keep-old-names", "--pause-after", "1", "--wait")
        .requireSuccess()
        .strip();
  }

  private static void setApplyDelay(long delayMillis) {
    for (int shard = 0; shard < 2; shard++) {
      cluster
          .findReplicas(shard)
          .forEach(replica ->
              cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(delayMillis)));
    }
  }
}
