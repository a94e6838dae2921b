package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator attaches a cluster to a MySQL shard, which is then changed and failed over. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlFollowTest {
  @TempDir Path directory;

  @Test
  void wrongSettingsAndPrivilegesAreNamedAndNothingIsCreated() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      assertThat(shard.runClusterUp("wrong").errors()).contains("Access denied for user");

      // Each unknown account gets one of MySQL's authentication plugins.
      for (int number = 0; number < 30; number++) {
        MysqlConnector connector =
            new MysqlLogin("absent" + number, "wrong", null, MysqlSslMode.VERIFY_IDENTITY)
                .createConnector(shard.mysql.getAddresses().getFirst(), Duration.ofSeconds(30));
        assertThat(TopologyMonitor.describeFailure(catchException(connector::connect)))
            .startsWith("Access denied");
      }

      LocalMysql replica = shard.mysql.getReplicas().getFirst();
      replica.execute("SET GLOBAL binlog_row_metadata = MINIMAL, GLOBAL sync_binlog = 0");
      shard.execute(
          "REVOKE BACKUP_ADMIN ON *.* FROM schemalog", "REVOKE SELECT ON shop.* FROM schemalog");
      CommandResult result = shard.runClusterUp(ReplicaSet.PASSWORD);
      assertThat(result.exitStatus()).isOne();
      assertThat(result.errors())
          .contains(
              replica.getPort() + ": set binlog_row_metadata=FULL (it is MINIMAL)",
              replica.getPort() + ": set sync_binlog=1 (it is 0)",
              "GRANT BACKUP_ADMIN ON *.* TO `schemalog`@`%`",
              "GRANT SELECT ON `shop`.* TO `schemalog`@`%`");
      assertThat(shard.cluster).doesNotExist();
    }
  }

  @Test
  void groupReplicationIsRefusedByName() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      LocalMysql primary = shard.mysql.getPrimary();
      // The check reads the group's name, so the group need not be started.
      primary.execute(
          "INSTALL PLUGIN group_replication SONAME 'group_replication.so'",
          "SET GLOBAL group_replication_group_name = '" + new UUID(7, 7) + "'");

      CommandResult result = shard.runClusterUp(ReplicaSet.PASSWORD);

      assertThat(result.exitStatus()).isOne();
      assertThat(result.errors())
          .contains(primary.getPort() + ": Group Replication is not supported");
      assertThat(shard.cluster).doesNotExist();
    }
  }

  @Test
  void historyAndStreamFollowChangesThroughFailoversAndRestarts() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      shard.startCluster();
      String insertGtid = shard.execute("INSERT INTO item VALUES (1, 'one')");
      String alterGtid = shard.execute("ALTER TABLE item ADD price INT FIRST");
      shard.execute(
          "/*!80300 SET gtid_next = 'AUTOMATIC:batch' */",
          "INSERT INTO item VALUES (20, 2, 'two')");
      // A replica's own transaction has no effect, and precedes the saved ones once it is promoted.
      for (LocalMysql replica : shard.mysql.getReplicas()) {
        replica.execute("SET gtid_next = '" + new UUID(7, 7) + ":1'", "BEGIN", "COMMIT");
      }
      shard.execute("INSERT INTO item VALUES (30, 3, 'three')");
      shard.mysql.waitForReplicas();
      shard.waitUntilSaved();

      shard.mysql.rejoin(shard.mysql.failOver());
      shard.execute("ALTER TABLE item DROP name", "INSERT INTO item VALUES (40, 4)");
      shard.waitUntilSaved();
      shard.run("cluster", "down").requireSuccess();
      shard.execute("FLUSH BINARY LOGS", "INSERT INTO item VALUES (50, 5)");
      shard.run("cluster", "up").requireSuccess();
      shard.waitUntilSaved();

      assertThat(shard.readRows())
          .containsExactly(
              "{\"id\":1,\"name\":\"one\"}",
              "{\"price\":20,\"id\":2,\"name\":\"two\"}",
              "{\"price\":30,\"id\":3,\"name\":\"three\"}",
              "{\"price\":40,\"id\":4}",
              "{\"price\":50,\"id\":5}");
      JsonNode source =
          shard.runForJson("stream", "--from", "earliest", "--until", "now").get(1).get("source");
      assertThat(source.path("gtid").asText()).isEqualTo(insertGtid);
      assertThat(source.path("db").asText()).isEqualTo("shop");

      JsonNode status = shard.runForJson("status", "--json").getFirst();
      assertThat(status.at("/mysql/0/servers").findValuesAsText("role"))
          .containsExactlyInAnyOrder("primary", "replica", "replica");
      shard
          .run("prune", "--through", status.findValuesAsText("schema_position").getFirst())
          .requireSuccess();
      List<JsonNode> history = shard.runForJson("history", "--shard", "0", "--json");
      assertThat(history).hasSize(3);
      assertThat(history.get(1).get("gtid").asText()).isEqualTo(alterGtid);
      assertThat(shard.run("schema", "show", "--table", "item", "--shard", "0").requireSuccess())
          .contains("`price` int");
      assertRefusals(shard);
    }
  }

  @Test
  void changeIsPendingUntilAReplicaExecutesItAndVanishesIfAFailoverLosesIt() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      shard.startCluster();
      for (LocalMysql replica : shard.mysql.getReplicas()) {
        ReplicaSet.setDelay(replica, 3_600);
      }
      String gtid = shard.execute("ALTER TABLE item ADD delayed_column INT");
      shard.waitForStatus(
          status -> status.pendingMillis() >= 1_000 && status.pendingGtids().equals(gtid));
      assertThat(shard.run("status").requireSuccess())
          .contains("for a MySQL replica to execute ALTER TABLE item ADD delayed_column INT");
      assertThat(shard.run("history", "--shard", "0").requireSuccess())
          .doesNotContain("delayed_column");

      ReplicaSet.setDelay(shard.mysql.getReplicas().getFirst(), 0);
      shard.waitUntilSaved();
      for (LocalMysql replica : shard.mysql.getReplicas()) {
        replica.execute("STOP REPLICA IO_THREAD");
      }
      shard.execute("ALTER TABLE item ADD lost INT", "INSERT INTO item VALUES (1, 'lost', 1, 1)");
      shard.waitForStatus(status -> status.pendingDdl() != null);
      shard.mysql.failOver();
      shard.execute("INSERT INTO item VALUES (2, 'kept', 2)");
      shard.waitUntilSaved();

      assertThat(shard.run("history", "--shard", "0").requireSuccess())
          .contains("delayed_column", gtid)
          .doesNotContain("lost");
      assertThat(shard.readRows())
          .containsExactly("{\"id\":2,\"name\":\"kept\",\"delayed_column\":2}");
    }
  }

  @Test
  void repairRunsOnlyOnItsOwnShardAndNeedsItToFollow() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory);
        LocalMysql otherServer =
            LocalMysql.start(directory.resolve("other"), FreePorts.reservePorts(1))) {
      String child =
          "CREATE TABLE child (n INT, text CHAR(1), KEY ((n + 1)), FOREIGN KEY (n) REFERENCES item (id));";
      shard.execute(
          "ALTER DATABASE shop CHARSET latin1",
          "ALTER TABLE item CONVERT TO CHARSET latin1",
          child);
      FollowedShard.grantRollouts(shard.mysql);
      shard.startCluster();
      Path schema =
          Files.writeString(
              directory.resolve("schema.sql"),
              """
              CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20), day DATE DEFAULT '2027-01-01');
              CREATE TABLE vendor (id INT PRIMARY KEY);
              CREATE TABLE address (n INT, FOREIGN KEY (n) REFERENCES vendor (id));
              """
                  + child);
      String script =
          shard.run("schema", "diff", "--file", schema.toString(), "--repair").requireSuccess();
      assertThat(script).doesNotContain("`child`");
      String[] statements = script.split(";\n");

      otherServer.execute("CREATE DATABASE shop");
      assertThatThrownBy(() -> otherServer.execute(statements))
          .hasMessageContaining("this server is not in shard 0");
      shard.mysql.getPrimary().execute(statements);
      shard.waitUntilSaved();

      shard
          .run("schema", "diff", "--file", schema.toString(), "--repair", "--exit-code")
          .requireSuccess();

      for (LocalMysql replica : shard.mysql.getReplicas()) {
        ReplicaSet.setDelay(replica, 3_600);
      }
      shard.execute("SET binlog_format = STATEMENT", "INSERT INTO vendor VALUES (1)");
      shard.waitUntilStopped();
      CommandResult diff = shard.run("schema", "diff");
      assertThat(diff.exitStatus()).isOne();
      assertThat(diff.errors()).contains("shards 0 do not follow MySQL now");
      assertThat(shard.run("cluster", "resync", "--shard", "0", "--timeout", "1s").exitStatus())
          .isOne();
      shard.waitForStatus(status -> status.pendingMillis() >= 1_000);
      assertThat(shard.run("status").output())
          .contains("stopped", "for a MySQL replica to execute");
    }
  }

  private void assertRefusals(FollowedShard shard) throws Exception {
    ClusterDirectory cluster = ClusterDirectory.open(shard.cluster);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:mariadb://"
                    + cluster.config().routers().getFirst().address()
                    + "/shop?allowPublicKeyRetrieval=true",
                ClusterDirectory.APPLICATION_USER,
                cluster.getSecret(Credential.APPLICATION));
        Statement statement = connection.createStatement()) {
      for (String sql :
          List.of(
              "SELECT * FROM item WHERE id = 1",
              "DROP TABLE item",
              "SELECT * FROM information_schema.table_constraints")) {
        assertThatThrownBy(() -> statement.execute(sql))
            .hasMessageContaining("not supported on a cluster that follows MySQL");
      }
      assertThat(queryValue(statement, "SHOW DATABASES", "Database")).isEqualTo("shop");
      statement.execute("USE `shop:0`");
      assertThat(queryValue(statement, "SELECT DATABASE() AS name", "name")).isEqualTo("shop:0");
      assertThat(queryValue(statement, "SHOW TABLES", "Tables_in_shop")).isEqualTo("item");
      assertThatThrownBy(() -> statement.execute("SHOW CREATE TABLE shop.absent"))
          .hasMessageContaining("Table 'shop.absent' doesn't exist");
      assertThatThrownBy(() -> statement.execute("USE orders"))
          .hasMessageContaining("Unknown database 'orders'; expected shop[:SHARD]");
    }
  }

  private static String queryValue(Statement statement, String sql, String label)
      throws SQLException {
    ResultSet rows = statement.executeQuery(sql);
    assertThat(rows.next()).isTrue();
    return rows.getString(label);
  }
}
