package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries, DDL, snapshots and streams on a shard that is not one listed primary with replicas. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class RoutedTopologyTest {
  @TempDir private Path directory;
  private RoutedFleet fleet;
  private LocalMysql primary;
  private LocalMysql replica;
  private LocalMysql otherReplica;
  private int rowCount;

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void everythingGoesOnAfterAFailoverToAnUnlistedServer() throws Exception {
    startFleet("routers");
    LocalMysql unlisted = fleet.shards.getFirst().startUnlistedReplica();
    replica.replicateFrom(unlisted);
    otherReplica.replicateFrom(unlisted);
    assertShardWorksOn(primary);

    primary.kill();
    for (LocalMysql server : List.of(replica, otherReplica)) {
      server.execute("STOP REPLICA IO_THREAD");
    }
    unlisted.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF");
    replica.replicateFrom(unlisted);
    otherReplica.replicateFrom(replica);
    assertShardWorksOn(unlisted);

    fleet.runCommand("cluster", "down").requireSuccess();
    fleet.runCommand("cluster", "up").requireSuccess();
    assertShardWorksOn(unlisted);
    assertThat(fleet.runCommand("history", "--shard=0").requireSuccess())
        .contains("note1", "note2", "note3");
    assertThat(fleet.runCommand("status").output())
        .containsPattern(":" + unlisted.getPort() + " +primary, unlisted");
  }

  /** No receiver stops, and the former primary does not get the new one's writes. */
  @Test
  void activePassivePairSwitchesWithoutAStaleRead() throws Exception {
    startFleet("servers");
    primary.replicateFrom(replica);
    primary.execute("SET PERSIST super_read_only = OFF", "SET GLOBAL read_only = OFF");
    assertShardWorksOn(primary);

    try (Connection connection = fleet.connect("orders")) {
      String query = "SELECT COUNT(*) FROM entry";
      assertThat(TestCluster.queryRows(connection, query)).containsExactly("1");
      primary.execute("SET GLOBAL super_read_only = ON", "STOP REPLICA SQL_THREAD");
      ReplicaSet.waitUntilExecuted(replica, ReplicaSet.queryExecutedSet(primary));
      replica.execute(
          "SET GLOBAL read_only = OFF",
          "INSERT INTO orders.entry (seller_id) VALUES (" + ++rowCount + ")");
      assertThat(TestCluster.queryRows(connection, query)).containsExactly("2");
    }
    primary.execute("START REPLICA SQL_THREAD");
    assertShardWorksOn(replica);
  }

  private void startFleet(String executors) throws Exception {
    fleet = new RoutedFleet(directory, 1).withOptions("--set=query_executors=" + executors);
    fleet.start(
        "CREATE TABLE entry (seller_id INT PRIMARY KEY)",
        "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON orders.* TO schemalog",
        "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
        "GRANT ALL ON schemalog_scratch.* TO schemalog");
    ReplicaSet shard = fleet.shards.getFirst();
    primary = shard.getPrimary();
    replica = shard.getReplicas().getFirst();
    otherReplica = shard.getReplicas().getLast();
  }

  private void assertShardWorksOn(LocalMysql server) throws Exception {
    waitUntil(() -> isServedBy(server));
    String column = "note" + ++rowCount;
    fleet
        .runCommand(
            "rollout",
            "start",
            "--sql=ALTER TABLE entry ADD " + column + " INT",
            "--duration=0s",
            "--wait")
        .requireSuccess();
    try (Connection connection = fleet.connect("orders")) {
      execute(
          connection,
          "INSERT INTO entry (seller_id, %s) VALUES (%d, 7)".formatted(column, rowCount));
    }
    ReplicaSet.waitUntilExecuted(otherReplica, ReplicaSet.queryExecutedSet(server));
    for (String start : List.of("earliest", "snapshot")) {
      assertThat(
              fleet.runCommand("stream", "--from=" + start, "--until=now").requireSuccess().lines())
          .filteredOn(event -> event.contains("\"after\":{\"seller_id\""))
          .as(start)
          .hasSize(rowCount);
    }
  }

  private boolean isServedBy(LocalMysql server) throws SQLException {
    try (Connection connection = fleet.connect("orders")) {
      return TestCluster.queryRows(connection, "SELECT COUNT(*), @@port FROM entry")
          .getFirst()
          .endsWith("" + server.getPort());
    } catch (SQLException failure) {
      if (failure.getErrorCode() != 9002) {
        throw failure;
      }
      return false;
    }
  }
}
