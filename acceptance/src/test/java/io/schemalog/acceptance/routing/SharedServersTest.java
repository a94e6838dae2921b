package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Twelve shards on one replica set, whose connections do not suffice for a pool or a binary log
 * reader each. Shard 0 has the name that clients use, and so has a table.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class SharedServersTest {
  private static final int SHARD_COUNT = 12;

  @TempDir private static Path directory;
  private static RoutedFleet fleet;
  private static ReplicaSet servers;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet =
        new RoutedFleet(directory, 1)
            .withOptions("--set=query_executors=" + System.getProperty("executors", "auto"))
            .withDatabases(
                IntStream.range(0, SHARD_COUNT)
                    .mapToObj(shard -> shard == 0 ? "orders" : "orders_" + shard)
                    .toArray(String[]::new));
    fleet.start(
        "CREATE TABLE orders (seller_id INT PRIMARY KEY, item VARCHAR(20))",
        "CREATE TABLE item (seller_id INT PRIMARY KEY, origin VARCHAR(20))",
        "CREATE TABLE entry (seller_id INT PRIMARY KEY, body LONGTEXT)",
        "INSERT INTO orders VALUES (0 + CONCAT(0, SUBSTRING(DATABASE(), 8)), DATABASE())",
        "INSERT INTO item SELECT * FROM orders",
        "CREATE VIEW own_items AS SELECT * FROM item JOIN orders USING (seller_id) WHERE orders.item <> ''",
        "CREATE VIEW first_items AS SELECT * FROM orders.item",
        "CREATE FUNCTION read_origin() RETURNS TEXT READS SQL DATA RETURN (SELECT origin FROM item)",
        "CREATE PROCEDURE list_items() BEGIN SELECT origin FROM item; SELECT seller_id FROM item; END",
        "CREATE PROCEDURE run_text(text TEXT) BEGIN SET @text = text; PREPARE s FROM @text; EXECUTE s; END",
        "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
        "GRANT ALL ON schemalog_scratch.* TO schemalog");
    servers = fleet.shards.getFirst();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  /** The reference is shard 0, queried directly, whose database has the clients' name. */
  @Test
  void shardAnswersAsADatabaseOfTheClientsName() throws SQLException {
    List<String> statements =
        List.of(
            "SELECT seller_id, item FROM orders.orders",
            "SELECT orders.item, `orders`.`item`.origin FROM orders, `orders`.item WHERE orders.seller_id >= 0",
            "SELECT COUNT(orders.item.origin), MAX(orders.item) FROM orders.item JOIN orders ON orders.seller_id = item.seller_id, orders.item AS other GROUP BY orders.item, orders.seller_id",
            "SELECT DATABASE(), schema( ), CONCAT(DATABASE(), '.'), 'orders.item', COLLATION(DATABASE())",
            "SELECT orders.read_origin() AS origin",
            "CALL orders.list_items()",
            "SELECT * FROM own_items",
            "SELECT * FROM orders.absent",
            "SELECT orders.absent() AS value",
            "SELECT orders.item.absent FROM item",
            "SHOW FULL TABLES FROM orders WHERE Tables_in_orders IN ('item', 'orders')",
            "SHOW COLUMNS FROM orders IN orders",
            "SHOW INDEX FROM orders.item WHERE Seq_in_index = 2",
            "SHOW CREATE TABLE orders.item",
            "SHOW CREATE DATABASE IF NOT EXISTS orders",
            "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name IN ('item', 'orders') ORDER BY 2",
            "SELECT * FROM INFORMATION_SCHEMA.KEY_COLUMN_USAGE k WHERE k.table_schema = 'orders' AND table_name = 'orders'",
            "SELECT information_schema.schemata.schema_name FROM information_schema.schemata WHERE schema_name = 'orders'");
    for (String options : List.of("useServerPrepStmts=false", "useServerPrepStmts=true")) {
      try (Connection reference = fleet.connectAs("owner", "orders:0", options);
          Connection direct = fleet.connectDirectly(0);
          Connection routed = fleet.connectAs("owner", "orders:7", options)) {
        for (String sql : statements) {
          String expected = describeOutcome(direct, sql);
          assertThat(describeOutcome(reference, sql)).as(sql).isEqualTo(expected);
          assertThat(
                  describeOutcome(routed, sql)
                      .replace("row orders_7", "row orders")
                      .replace("row 7", "row 0"))
              .as(sql)
              .isEqualTo(expected);
          assertThat(describeOutcome(routed, sql).contains("row orders_7"))
              .as("%s reads the shard's row", sql)
              .isEqualTo(statements.indexOf(sql) <= 6 && statements.indexOf(sql) != 3);
        }
      }
    }
  }

  @Test
  void metadataShowsNoOtherShard() throws SQLException {
    try (Connection connection = fleet.connectAs("owner", "orders:7", "useServerPrepStmts=true")) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT table_schema FROM information_schema.tables WHERE table_name = 'item'"))
          .containsExactly("orders");
      assertThat(queryRows(connection, "SHOW FUNCTION STATUS LIKE 'read\\_origin'"))
          .singleElement()
          .asString()
          .startsWith("orders")
          .doesNotContain("orders_");
      ResultSet columns = connection.getMetaData().getColumns("orders", null, "item", "origin");
      assertThat(columns.next()).isTrue();
      assertThat(columns.getString("TABLE_CAT")).isEqualTo("orders");
      assertThat(columns.next()).isFalse();
    }
  }

  @Test
  void otherShardsDatabaseIsRefused() throws SQLException {
    try (Connection connection = fleet.connectAs("owner", "orders:7")) {
      for (String sql :
          List.of(
              "SELECT * FROM orders_2.item",
              "SELECT orders_2.read_origin()",
              "CALL orders_2.list_items()",
              "LOCK TABLES item READ, orders_2.item AS other READ",
              "SHOW TABLES FROM orders_2",
              "SHOW TABLES IN orders_7",
              "SHOW CREATE TABLE schemalog_scratch.item",
              "CALL run_text('TABLE orders_2.item')",
              "SELECT * FROM first_items")) {
        assertError(connection, sql, 1235, "database");
      }
      assertError(
          connection,
          "ALTER TABLE item ADD FOREIGN KEY (seller_id) REFERENCES orders_2.item (seller_id)",
          1235,
          "another shard");
    }
  }

  @Test
  void statementsOfAllShardsShareFewConnections() throws Exception {
    long formerChangeCount = countDatabaseChanges();
    try (Connection connection = fleet.connect("orders", "useServerPrepStmts=true");
        PreparedStatement query =
            connection.prepareStatement("SELECT origin FROM orders.item WHERE seller_id = ?")) {
      for (int count = 0; count < 20 * SHARD_COUNT; count++) {
        int shard = count % SHARD_COUNT;
        // Each time zone needs connections of its own, which fills the pool.
        execute(connection, "SET time_zone = '+0%d:00'".formatted(count / SHARD_COUNT % 8));
        query.setInt(1, shard);
        ResultSet result = query.executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo(shard == 0 ? "orders" : "orders_" + shard);
      }
      assertThat(queryRows(connection, "SELECT COUNT(DISTINCT origin) FROM orders.item"))
          .containsExactly("" + SHARD_COUNT);
    }
    assertThat(countDatabaseChanges()).isGreaterThan(formerChangeCount);
    // One for each of the three processes of servers, and one for the router.
    waitUntil(() ->
        fleet
                .queryDirectly(
                    0,
                    "SELECT id FROM information_schema.processlist WHERE user = 'schemalog' AND command LIKE 'Binlog%'")
                .size()
            <= 4);
  }

  @Test
  void eachShardStreamsItsOwnChangesAcrossAFailover() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(connection, "CREATE TABLE orders.local_log (id INT PRIMARY KEY)");
      for (int id = 0; id < 2 * SHARD_COUNT; id++) {
        if (id == SHARD_COUNT) {
          execute(
              connection,
              "ALTER TABLE orders.entry ADD note INT, ADD FOREIGN KEY (note) REFERENCES orders.item (seller_id)");
          servers.switchOver();
        }
        // One row is larger than what a shared reader buffers.
        execute(
            connection,
            "INSERT INTO orders.entry (seller_id, body) VALUES (%d, REPEAT('x', %d))"
                .formatted(id, id == 3 ? 5_000_000 : id));
      }
    }
    servers.waitForReplicas();
    for (String start : List.of("earliest", "snapshot")) {
      List<String> rows = new ArrayList<>();
      for (String line :
          fleet
              .runCommand("stream", "--from=" + start, "--until=now", "--tables=entry")
              .requireSuccess()
              .lines()
              .toList()) {
        JsonNode event = new ObjectMapper().readTree(line);
        if (event.hasNonNull("after")) {
          rows.add(
              "%s:%d %d %d"
                  .formatted(
                      event.at("/source/db").asText(),
                      event.at("/source/shard").asInt(),
                      event.at("/after/seller_id").asInt(),
                      event.at("/after/body").asText().length()));
        }
      }
      assertThat(rows)
          .as(start)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, 2 * SHARD_COUNT)
                  .mapToObj(id ->
                      "orders:%d %d %d".formatted(id % SHARD_COUNT, id, id == 3 ? 5_000_000 : id))
                  .toList());
    }
    assertThat(
            fleet.queryDirectly(
                0,
                "SELECT COUNT(*) FROM information_schema.referential_constraints WHERE table_name = 'entry' AND constraint_schema = unique_constraint_schema"))
        .containsExactly("" + SHARD_COUNT);
    fleet.runCommand("schema", "diff", "--exit-code").requireSuccess();
  }

  /** It connects without a database, and so does not count itself. */
  private static long countDatabaseChanges() throws SQLException {
    try (MysqlSession session = new MysqlSession(servers.getPrimary())) {
      return session.queryStatus("Com_change_db");
    }
  }

  private static String describeOutcome(Connection connection, String sql) {
    List<String> lines = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (boolean hasResult = statement.execute();
          hasResult;
          hasResult = statement.getMoreResults()) {
        ResultSet result = statement.getResultSet();
        int columnCount = result.getMetaData().getColumnCount();
        for (int column = 1; column <= columnCount; column++) {
          // That of a system table differs, since a derived table replaces it.
          String database =
              sql.matches("(?i).*information_schema.*")
                  ? ""
                  : result.getMetaData().getCatalogName(column);
          lines.add("column " + database + " " + result.getMetaData().getColumnLabel(column));
        }
        while (result.next()) {
          for (int column = 1; column <= columnCount; column++) {
            lines.add("row " + result.getString(column));
          }
        }
      }
    } catch (SQLException failure) {
      lines.add(
          failure.getErrorCode()
              + " "
              + failure.getMessage().replaceFirst("^\\(conn=\\d+\\) ", ""));
    }
    return String.join("\n", lines);
  }
}
