package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A snapshot has the primary's rows at its position, and does not keep DDL or writes waiting. */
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
  void stalledConsumerDoesNotBlockDdlOnATableWithoutAKey() throws Exception {
    shard.startCluster();
    try (ChangeStreamReader reader = startStalledSnapshot()) {
      shard.execute("ALTER TABLE document ADD note TEXT");

      assertThat(countSnapshotRows(reader, "document")).isEqualTo(1_000);
    }
  }

  @Test
  void ddlIsNotBlockedWhileAllServersArePaused() throws Exception {
    shard.startCluster();
    try (ChangeStreamReader reader = startStalledSnapshot()) {
      for (NodeName server : NodeName.serversOf(0)) {
        shard.getNodes().pause(server);
      }
      shard.execute("ALTER TABLE document ADD note TEXT");
      for (NodeName server : NodeName.serversOf(0)) {
        shard.getNodes().resume(server);
      }

      assertThat(countSnapshotRows(reader, "document")).isEqualTo(1_000);
    }
  }

  @Test
  void replicasThatDifferOrHaveOwnTransactionsDoNotMatter() throws Exception {
    shard.execute("INSERT item VALUES (1, 'one'), (2, 'two')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    shard.executeOnReplicas(
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "DELETE FROM shop.item WHERE id = 1",
        "UPDATE shop.item SET name = 'wrong'",
        "SET GLOBAL super_read_only = ON");
    assertThat(readSnapshotRows("item")).containsExactly("{id=1, name=one}", "{id=2, name=two}");

    shard.executeOnReplicas("FLUSH SLOW LOGS");
    assertThat(readSnapshotRows("item")).hasSize(2);
    assertThat(queryStatus(primary, "Com_lock_tables")).isZero();
  }

  @Test
  void writesBetweenTheReadViewAndThePositionAreOverlaid() throws Exception {
    shard.execute(
        "INSERT item VALUES (1, 'kept'), (2, 'updated'), (3, 'deleted'), (4, 'moved')",
        "CREATE TABLE item_log (n INT)",
        "INSERT item_log VALUES (1), (2), (2), (3), (3), (3)");
    shard.startCluster();
    shard.waitUntilSaved();
    long viewCount = queryStatus(primary, "Com_savepoint");
    try (MysqlSession committing = shard.startUnfinishedCommit();
        ChangeStreamReader reader = openSnapshot("item*")) {
      FollowedShard.waitUntil(() -> queryStatus(primary, "Com_savepoint") > viewCount);
      shard.execute(
          "UPDATE item SET name = 'new' WHERE id = 2",
          "DELETE FROM item WHERE id = 3",
          "UPDATE item SET id = 5 WHERE id = 4",
          "INSERT item_log VALUES (2), (4)",
          "DELETE FROM item_log WHERE n = 3 LIMIT 2");
      committing.execute("INSERT shop.item VALUES (6, 'last')");
      committing.execute("COMMIT");

      assertThat(readRows(reader))
          .containsExactlyInAnyOrder(
              "{id=1, name=kept}",
              "{id=2, name=new}",
              "{id=5, name=moved}",
              "{id=6, name=last}",
              "{n=1}",
              "{n=2}",
              "{n=2}",
              "{n=2}",
              "{n=3}",
              "{n=4}");
    }
  }

  @Test
  void rowsThatOnlyThePrimaryHasAreNotSentAndAFailoverLosesThem() throws Exception {
    shard.execute("INSERT item VALUES (1, 'saved')");
    shard.startCluster();
    shard.waitUntilSaved();
    shard.executeOnReplicas("STOP REPLICA IO_THREAD");
    shard.execute("INSERT item VALUES (2, 'lost')");
    long viewCount = queryStatus(primary, "Com_savepoint");
    try (ChangeStreamReader reader = openSnapshot("item")) {
      FollowedShard.waitUntil(() -> queryStatus(primary, "Com_savepoint") > viewCount);
      shard.mysql.failOver();

      assertThat(readRows(reader)).containsExactly("{id=1, name=saved}");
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

  private List<String> readSnapshotRows(String tables) throws Exception {
    try (ChangeStreamReader reader = openSnapshot(tables)) {
      return readRows(reader);
    }
  }

  /**
   * Reads to the end, and returns the new image of every row event, also of an abandoned attempt.
   */
  private static List<String> readRows(ChangeStreamReader reader) throws Exception {
    List<String> rows = new ArrayList<>();
    while (!reader.isFinished()) {
      for (ChangeEvent event : reader.poll(Duration.ofSeconds(1))) {
        if (event instanceof ChangeEvent.RowChanged row) {
          rows.add(row.after().toMap().toString());
        }
      }
    }
    return rows;
  }

  /** Returns a reader that has read only the first rows of its first table. */
  private ChangeStreamReader startStalledSnapshot() throws Exception {
    shard.execute(
        "CREATE TABLE document (body TEXT)",
        "INSERT document WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT REPEAT('x', 30000) FROM s");
    shard.waitUntilSaved();
    ChangeStreamReader reader = openSnapshot("*");
    FollowedShard.waitUntil(() ->
        reader.poll(Duration.ofSeconds(1)).stream()
            .anyMatch(ChangeEvent.RowChanged.class::isInstance));
    return reader;
  }
}
