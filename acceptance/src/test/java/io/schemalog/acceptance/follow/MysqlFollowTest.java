package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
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
  void historyAndStreamFollowChangesThroughFailoversAndRestarts() throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      shard.startCluster();
      String insertGtid = shard.execute("INSERT INTO item VALUES (1, 'one')");
      String alterGtid = shard.execute("ALTER TABLE item ADD price INT FIRST");
      shard.execute("SET gtid_next = 'AUTOMATIC:batch'", "INSERT INTO item VALUES (20, 2, 'two')");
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

  private void assertRefusals(FollowedShard shard) throws Exception {
    Path script = Files.writeString(directory.resolve("change.sql"), "ALTER TABLE item ADD a INT;");
    assertThat(shard.run("rollout", "start", "--file", script.toString()).errors())
        .contains("rollouts are not supported on a cluster that follows MySQL");
    ClusterDirectory cluster = ClusterDirectory.open(shard.cluster);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:mariadb://"
                    + cluster.config().routers().getFirst().address()
                    + "/orders?allowPublicKeyRetrieval=true",
                ClusterDirectory.APPLICATION_USER,
                cluster.getSecret(Credential.APPLICATION));
        Statement statement = connection.createStatement()) {
      for (String sql : List.of("SELECT * FROM item WHERE id = 1", "DROP TABLE item")) {
        assertThatThrownBy(() -> statement.execute(sql))
            .hasMessageContaining("not supported on a cluster that follows MySQL");
      }
    }
  }
}
