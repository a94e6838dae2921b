package io.schemalog.acceptance.follow;

import static io.schemalog.acceptance.kafka.ConnectCluster.createSinkRequest;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSourceRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.acceptance.kafka.ConnectCluster;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.FreePorts;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka connector on a MySQL shard. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@Timeout(600)
final class MysqlKafkaTest {
  private static final String CREATE_TABLE =
      """
      CREATE TABLE invoice (id INT PRIMARY KEY, a TINYINT, b SMALLINT UNSIGNED, c INT UNSIGNED,
        d BIGINT, e BIGINT UNSIGNED, f DECIMAL(30,10), g FLOAT, h DOUBLE, i BIT(1), j CHAR(3),
        k MEDIUMTEXT, l VARBINARY(9), m JSON, n ENUM('x','y'), o SET('x','y'), p YEAR, q DATE,
        r TIME(3), s DATETIME(3), t DATETIME(6), u TIMESTAMP(6) NULL, v INT DEFAULT 7,
        w BIT(16), x BIT(64))
      """;
  private static final String INSERT =
      """
      INSERT invoice VALUES (%d, -128, 65535, 4294967295, -9223372036854775808,
        18446744073709551615, -12345678901234567890.0123456789, 1.5, -2.25e100, 1, 'EUR', '漢字', 'ab',
        '{"a": [1]}', 'y', 'x,y', 2027, '1969-12-31', '23:59:58.123', '1960-01-02 03:04:05.678',
        '2027-01-07 12:00:00.123456', '2027-01-07 12:00:00.000001', NULL, 1, 18446744073709551614)
      """;
  private static final String QUERY = "SELECT * FROM invoice ORDER BY id";

  @Test
  void sinkStoresTheSameValuesFromASnapshotAndFromTheBinaryLog(@TempDir Path directory)
      throws Exception {
    try (var connect = new ConnectCluster(directory.resolve("kafka"));
        var shard = new FollowedShard(Files.createDirectory(directory.resolve("shard")));
        Connection source = connectToDatabase(shard, "shop");
        Connection target = connectToDatabase(shard, "mirror");
        Statement statement = target.createStatement()) {
      statement.execute(CREATE_TABLE);
      shard.execute(CREATE_TABLE, INSERT.formatted(1), INSERT.formatted(2));
      shard.startCluster();
      connect.createConnector(createSourceRequest(shard.cluster), Map.of());
      connect.createConnector(createSinkRequest(target), Map.of("topics", "market.shop.invoice"));
      assertThat(connect.waitUntilMirrored(source, QUERY, target, QUERY)).hasSize(2);

      shard.execute(
          INSERT.formatted(3),
          "UPDATE invoice SET id = 4 WHERE id = 2",
          // This transaction is larger than a log entry.
          "INSERT invoice (id, k) WITH RECURSIVE s (n) AS (SELECT 101 UNION ALL SELECT n + 1 FROM s"
              + " WHERE n < 200) SELECT n, REPEAT('x', 20000) FROM s");
      assertThat(connect.waitUntilMirrored(source, QUERY, target, QUERY)).hasSize(103);

      statement.execute("ALTER TABLE invoice ADD y INT NOT NULL DEFAULT 5");
      // Only a row that is sent again would undo this.
      statement.execute("UPDATE invoice SET a = 5 WHERE id = 1");
      shard.execute(
          "CREATE TABLE _invoice_gho LIKE invoice",
          "ALTER TABLE _invoice_gho ADD y INT NOT NULL DEFAULT 5, ADD UNIQUE KEY (id, a),"
              + " ADD CHECK (b > 0)",
          "INSERT IGNORE _invoice_gho SELECT *, 5 FROM invoice",
          "RENAME TABLE invoice TO _invoice_del, _invoice_gho TO invoice",
          "DROP TABLE _invoice_del",
          "INSERT invoice (id) VALUES (5)");
      String added = "SELECT id, y FROM invoice ORDER BY id";
      assertThat(connect.waitUntilMirrored(source, added, target, added)).hasSize(104);
      shard.execute(
          "CREATE TABLE _invoice_gho LIKE invoice",
          "ALTER TABLE _invoice_gho ADD UNIQUE KEY (b)",
          "INSERT IGNORE _invoice_gho SELECT * FROM invoice",
          "RENAME TABLE invoice TO _invoice_del, _invoice_gho TO invoice");
      assertThat(connect.waitUntilFailed("source")).contains("104 rows sent, 102 in the table");
      assertThat(TestCluster.queryRows(target, "SELECT a FROM invoice WHERE id = 1"))
          .containsExactly("5");
    }
  }

  @Test
  void rowsOfTwoShardsWithOneKeyAreBothMirroredAndAZeroDateIsNull(@TempDir Path directory)
      throws Exception {
    try (var connect = new ConnectCluster(directory.resolve("kafka"));
        var first = new FollowedShard(Files.createDirectory(directory.resolve("first")));
        var second = new FollowedShard(Files.createDirectory(directory.resolve("second")));
        Connection target = connectToDatabase(first, "mirror")) {
      for (FollowedShard shard : List.of(first, second)) {
        shard.execute(
            "SET sql_mode = ''",
            "CREATE TABLE invoice (id INT PRIMARY KEY, due DATE NOT NULL)",
            "INSERT invoice VALUES (1, '%s')"
                .formatted(shard.equals(first) ? "0000-00-00" : "2027-01-08"));
        shard.mysql.waitForReplicas();
      }
      Files.writeString(directory.resolve("mysql.secret"), ReplicaSet.PASSWORD);
      Path file =
          Files.writeString(
              directory.resolve("mysql.yaml"),
              "{database: shop, user: schemalog, password_file: mysql.secret, shards: [%s, %s]}"
                  .formatted(first.mysql.getAddresses(), second.mysql.getAddresses()));
      first
          .run(
              "cluster",
              "up",
              "--mysql=" + file,
              "--routers=1",
              "--base-port=" + FreePorts.reservePorts(15))
          .requireSuccess();
      connect.createConnector(createSourceRequest(first.cluster), Map.of());
      connect.createConnector(
          createSinkRequest(target),
          Map.of("topics", "market.shop.invoice", "collection.name.format", "merged"));

      assertThat(
              connect.waitUntilMirrored(
                  target,
                  "VALUES ROW(1, NULL), ROW(1, '2027-01-08')",
                  target,
                  "SELECT id, due FROM merged ORDER BY due"))
          .hasSize(2);

      connect.callApi("PUT", "/connectors/source/stop");
      FollowedShard.waitUntil(
          () -> connect.callApi("GET", "/connectors/source/status").get("tasks").isEmpty());
      assertThatThrownBy(() -> connect.callApi("DELETE", "/connectors/source/offsets"))
          .hasMessageContaining("Set key.includes.shard first");
    }
  }

  @Test
  void changesContinueWhileARefreshCannotStartAndUnloggedOnesAreCompared(@TempDir Path directory)
      throws Exception {
    try (var connect = new ConnectCluster(directory.resolve("kafka"));
        var shard = new FollowedShard(Files.createDirectory(directory.resolve("shard")));
        Connection source = connectToDatabase(shard, "shop");
        Connection target = connectToDatabase(shard, "mirror")) {
      shard.execute("CREATE TABLE invoice (id INT PRIMARY KEY)", "INSERT invoice VALUES (1)");
      shard.startCluster();
      connect.createConnector(createSourceRequest(shard.cluster), Map.of());
      connect.createConnector(
          createSinkRequest(target),
          Map.of("topics", "market.shop.invoice", "collection.name.format", "copy"));
      String ids = "SELECT id FROM %s ORDER BY id";
      connect.waitUntilMirrored(source, ids.formatted("invoice"), target, ids.formatted("copy"));

      MysqlSession committing = shard.startUnfinishedCommit();
      shard.execute("ALTER TABLE invoice ADD severity INT DEFAULT 1");
      for (int id = 2; id <= 3; id++) {
        shard.execute("INSERT invoice VALUES (" + id + ", 5)");
        assertThat(
                connect.waitUntilMirrored(
                    source, ids.formatted("invoice"), target, ids.formatted("copy")))
            .hasSize(id);
      }
      committing.close();
      assertThat(connect.waitUntilMirrored(source, QUERY, target, "SELECT * FROM copy ORDER BY id"))
          .contains("1|1");

      shard.execute(
          "ALTER TABLE invoice TABLESPACE innodb_file_per_table",
          "ALTER TABLE invoice PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (0),"
              + " PARTITION b VALUES LESS THAN (2), PARTITION c VALUES LESS THAN MAXVALUE)",
          "SET sql_log_bin = 0",
          "UPDATE invoice SET severity = 7",
          "SET sql_log_bin = 1",
          "ALTER TABLE invoice TRUNCATE PARTITION a");
      assertThat(connect.waitUntilMirrored(source, QUERY, target, "SELECT * FROM copy ORDER BY id"))
          .contains("1|7");
      shard.execute("ALTER TABLE invoice DROP PARTITION b");
      assertThat(connect.waitUntilFailed("source")).contains("3 rows sent, 2 in the table");
    }
  }

  private static Connection connectToDatabase(FollowedShard shard, String database)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/%s?createDatabaseIfNotExist=true"
            .formatted(shard.mysql.getPrimary().getPort(), database),
        "root",
        "");
  }
}
