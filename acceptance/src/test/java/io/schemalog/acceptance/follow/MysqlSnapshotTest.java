package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.workload.mysql.ReplicaSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A snapshot is complete, and neither stalls nor stops its replica's applier. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlSnapshotTest extends FollowedShardFixture {

  @Test
  void virtualColumnIsComputedInTheServerTimeZone() throws Exception {
    for (LocalMysql server : List.of(primary, replica, otherReplica)) {
      server.execute("SET GLOBAL time_zone = '+09:00'");
    }
    shard.startCluster();
    shard.execute(
        "SET sql_mode = ''",
        "CREATE TABLE sale (id INT PRIMARY KEY, sold_at TIMESTAMP(3) NULL, sold_on DATE AS (DATE(sold_at)))",
        "INSERT sale (id, sold_at) VALUES (1, '2020-01-02 03:00:00.125'), (2, 0), (3, NULL)");
    shard.waitUntilSaved();

    assertThat(shard.runForJson("stream", "--from", "snapshot", "--until", "now"))
        .filteredOn(event -> event.hasNonNull("after"))
        .map(event -> event.path("after").toString())
        .hasSize(3)
        .isEqualTo(shard.readRows());
  }

  @Test
  void reorganizedPartitionKeepsItsRows() throws Exception {
    shard.startCluster();
    for (int number = 1; number < 50; number++) {
      shard.execute("CREATE TABLE filler_" + number + " (n INT)");
    }
    shard.execute(
        "CREATE TABLE tag (id INT, n INT, PRIMARY KEY (id, n), KEY (n)) TABLESPACE innodb_file_per_table PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10), PARTITION p2 VALUES LESS THAN MAXVALUE)",
        "INSERT tag VALUES (1, 1), (11, 1), (21, 1)");
    try (ChangeStreamReader reader = startStalledSnapshot()) {
      shard.execute(
          "ALTER TABLE tag REORGANIZE PARTITION p2 INTO (PARTITION p1 VALUES LESS THAN (20), PARTITION p2 VALUES LESS THAN MAXVALUE)");
      shard.mysql.waitForReplicas();

      assertThat(countSnapshotRows(reader, "tag")).isEqualTo(3);
    }
  }

  @Test
  void stalledConsumerDoesNotBlockDdl() throws Exception {
    shard.startCluster();
    otherReplica.kill();
    try (ChangeStreamReader reader = startStalledSnapshot()) {
      shard.execute("ALTER TABLE item ADD note TEXT");

      shard.waitUntilSaved();
      assertThat(countSnapshotRows(reader, "document")).isEqualTo(1_000);
    }
  }

  @Test
  void pausedServerDoesNotBlockDdl() throws Exception {
    shard.startCluster();
    otherReplica.kill();
    try (ChangeStreamReader reader = startStalledSnapshot()) {
      shard.getNodes().pause(findSnapshotServer());
      shard.execute("ALTER TABLE item ADD note TEXT");

      shard.waitUntilSaved();
      assertThat(countSnapshotRows(reader, "document")).isEqualTo(1_000);
    }
  }

  @Test
  void ddlIsNotBlockedWhileAllServersArePaused() throws Exception {
    shard.startCluster();
    otherReplica.kill();
    try (var _ = startStalledSnapshot()) {
      for (NodeName server : NodeName.serversOf(0)) {
        shard.getNodes().pause(server);
      }
      GtidSet change = GtidSet.parse(shard.execute("ALTER TABLE item ADD note TEXT"));

      FollowedShard.waitUntil(() -> ReplicaSet.queryExecutedSet(replica).containsAll(change));
    }
  }

  @Test
  void snapshotStartsWhileAnXaTransactionIsPrepared() throws Exception {
    shard.startCluster();
    shard.execute(
        "INSERT item VALUES (1, 'one')",
        "XA START 'x'",
        "INSERT item VALUES (2, 'two')",
        "XA END 'x'",
        "XA PREPARE 'x'");
    shard.mysql.waitForReplicas();
    List<ChangeEvent> events = new ArrayList<>();
    try (ChangeStreamReader reader = openSnapshot("item")) {
      FollowedShard.waitUntil(() -> {
        events.addAll(reader.poll(Duration.ofSeconds(1)));
        return reader.isFinished();
      });
    }

    assertThat(events).filteredOn(ChangeEvent.RowChanged.class::isInstance).hasSize(1);
  }

  @Test
  void memoryTableIsNotReadFromARestartedReplica() throws Exception {
    shard.startCluster();
    shard.execute(
        "CREATE TABLE cart (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT cart VALUES (1)");
    shard.mysql.waitForReplicas();
    replica.restart();

    // Each snapshot starts with a random server.
    for (int count = 0; count < 20; count++) {
      try (ChangeStreamReader reader = openSnapshot("cart")) {
        assertThat(countSnapshotRows(reader, "cart")).isOne();
      }
    }
    assertThat(ReplicaSet.queryExecutedSet(replica))
        .isEqualTo(ReplicaSet.queryExecutedSet(primary));
  }

  @Test
  @Timeout(180)
  void memoryTableThatWasUsedAfterARestartIsReadAfterAFlush() throws Exception {
    shard.execute("CREATE TABLE cart (id INT PRIMARY KEY) ENGINE = MEMORY");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    otherReplica.kill();
    replica.restart();
    commitErrantAndInject(replica, "SELECT * FROM shop.cart");
    shard.execute("INSERT cart VALUES (1)", "FLUSH TABLES");
    shard.waitUntilSaved();

    try (ChangeStreamReader reader = openSnapshot("cart")) {
      assertThat(countSnapshotRows(reader, "cart")).isOne();
    }
  }

  @Test
  @Timeout(180)
  void discardedTablespaceRefusesTheSnapshot() throws Exception {
    shard.execute(
        "CREATE TABLE archive (id INT PRIMARY KEY) TABLESPACE innodb_file_per_table",
        "ALTER TABLE archive DISCARD TABLESPACE");
    shard.startCluster();

    try (ChangeStreamReader reader = openSnapshot("archive")) {
      assertThatThrownBy(() -> countSnapshotRows(reader, "archive"))
          .hasMessageContaining("table `archive` has a discarded tablespace");
    }
  }

  @Test
  @Timeout(180)
  void memoryTableIsReadAfterAFlushAndAPurge() throws Exception {
    shard.execute("CREATE TABLE cart (id INT PRIMARY KEY) ENGINE = MEMORY");
    shard.mysql.waitForReplicas();
    replica.restart();
    commitErrantAndInject(replica, "SELECT * FROM shop.cart");
    shard.execute("INSERT cart VALUES (1)", "FLUSH TABLES");
    shard.mysql.waitForReplicas();
    purgeBinaryLog(replica);
    shard.startCluster();
    otherReplica.kill();

    try (ChangeStreamReader reader = openSnapshot("cart")) {
      assertThat(countSnapshotRows(reader, "cart")).isOne();
    }
  }

  @Test
  void memoryTableThatARestartHasEmptiedWithoutAnEventIsNotRead() throws Exception {
    shard.startCluster();
    shard.execute(
        "CREATE TABLE cart (id INT PRIMARY KEY) ENGINE = MEMORY", "INSERT cart VALUES (1)");
    shard.mysql.waitForReplicas();
    replica.restart();
    replica.execute("SHOW TABLE STATUS FROM shop");

    // Each snapshot starts with a random server.
    for (int count = 0; count < 20; count++) {
      try (ChangeStreamReader reader = openSnapshot("cart")) {
        assertThat(countSnapshotRows(reader, "cart")).isOne();
      }
    }
  }

  @Test
  void tablesAreNotLockedWhileAReceivedTransactionIsOpen() throws Exception {
    shard.execute("CREATE TABLE payment (id INT PRIMARY KEY)", "INSERT payment VALUES (1)");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    otherReplica.kill();
    try (MysqlSession report = new MysqlSession(replica)) {
      report.execute("BEGIN");
      report.execute("SELECT * FROM shop.payment FOR SHARE");
      shard.execute(
          "BEGIN", "UPDATE payment SET id = 2", "INSERT item VALUES (1, 'one')", "COMMIT");
      FollowedShard.waitUntil(() -> queryStatus(replica, "Innodb_row_lock_current_waits") > 0);
      long connectionCount = queryStatus(replica, "Connections");

      try (ChangeStreamReader reader = openSnapshot("*")) {
        // Each attempt makes at most four connections.
        FollowedShard.waitUntil(() ->
            Long.parseLong(
                    report.queryRows("SHOW GLOBAL STATUS LIKE 'Connections'").getFirst().get(1))
                > connectionCount + 8);
        assertThat(queryStatus(replica, "Com_lock_tables")).isZero();
        report.execute("COMMIT");
        assertThat(countSnapshotRows(reader, "item")).isOne();
      }
    }
  }

  /** Returns a reader that has read only the first rows of its first table. */
  private ChangeStreamReader startStalledSnapshot() throws Exception {
    shard.execute(
        "CREATE TABLE document (body TEXT)",
        "INSERT document WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT REPEAT('x', 5000) FROM s");
    shard.waitUntilSaved();
    ChangeStreamReader reader = openSnapshot("*");
    FollowedShard.waitUntil(() ->
        reader.poll(Duration.ofSeconds(1)).stream()
            .anyMatch(ChangeEvent.RowChanged.class::isInstance));
    return reader;
  }

  private NodeName findSnapshotServer() {
    return getServerStatuses().entrySet().stream()
        .filter(server -> !server.getValue().readers().isEmpty())
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
