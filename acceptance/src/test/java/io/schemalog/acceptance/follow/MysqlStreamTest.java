package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.stream.AcknowledgementTracker;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Change streams and snapshots of a MySQL shard. Each test has tables of its own. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@Timeout(600)
final class MysqlStreamTest {
  private static final String LARGE_ROWS =
      " WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n, REPEAT('x', %d) FROM s";

  @TempDir static Path directory;
  private static FollowedShard shard;

  @BeforeAll
  static void startShard() throws Exception {
    shard = new FollowedShard(directory);
    shard.startCluster();
  }

  @AfterAll
  static void stopShard() {
    shard.close();
  }

  @Test
  void eventsAndSnapshotsHaveValuesThatOnlyMysqlStores() throws Exception {
    String gtid =
        shard.execute(
            "SET sql_mode = ''",
            "CREATE TABLE odd (d DATE, t TIMESTAMP NULL, k VARCHAR(9) CHARSET sjis, p POINT, n INT INVISIBLE, g INT AS (n + 1))",
            "INSERT odd (d, t, k, p, n) VALUES ('2020-00-15', 0, '漢字', POINT(0, 0), 1)");
    shard.waitUntilSaved();

    JsonNode insert = readRows("earliest", "odd").getFirst();
    assertThat(insert.get("after"))
        .hasToString(
            "{\"d\":\"2020-00-15\",\"t\":\"0000-00-00T00:00:00Z\",\"k\":\"漢字\",\"p\":\"AAAAAAEBAAAAAAAAAAAAAAAAAAAAAAAAAA==\",\"n\":1,\"g\":2}")
        .isEqualTo(readRows("snapshot", "odd").getFirst().get("after"));
    assertThat(insert.get("key").isNull()).isTrue();
    assertThat(List.of(insert.at("/source/gtid").asText(), insert.at("/transaction/id").asText()))
        .containsOnly(gtid);
    assertThat(insert.at("/source/db").asText()).isEqualTo("shop");
  }

  @Test
  void transactionLargerThanALogEntryHasOneLastRowForEachFilter() throws Exception {
    shard.execute(
        "CREATE TABLE large_a (n INT, v MEDIUMTEXT)",
        "CREATE TABLE large_b LIKE large_a",
        "BEGIN",
        "INSERT large_a" + LARGE_ROWS.formatted(3_000),
        "INSERT large_b" + LARGE_ROWS.formatted(60_000),
        "COMMIT");
    shard.waitUntilSaved();

    for (String glob : List.of("large_a", "large_*")) {
      List<JsonNode> rows = readRows("earliest", glob);
      assertThat(rows.size()).isEqualTo(glob.equals("large_a") ? 1_000 : 2_000);
      assertThat(
              rows.stream()
                  .filter(row -> row.at("/transaction/last").asBoolean())
                  .map(row -> row.at("/source/row").asInt()))
          .containsExactly(rows.size() - 1);
      assertThat(rows.stream().map(row -> row.at("/transaction/id")).distinct()).hasSize(1);
    }
  }

  @Test
  void stopInsideALargeTransactionRepeatsNoAcknowledgedRow() throws Exception {
    shard.execute(
        "CREATE TABLE stopped (n INT, v TEXT)", "INSERT stopped" + LARGE_ROWS.formatted(4_000));
    ReaderOptions options =
        new ReaderOptions("stopped").from(StartPoint.EARLIEST).tables(List.of("stopped"));

    try (ChangeStreamReader reader = ChangeStreamReader.open(shard.cluster, options)) {
      AcknowledgementTracker tracker = new AcknowledgementTracker(reader);
      List<ChangeEvent> events = new ArrayList<>();
      while (events.size() < 2) {
        events.addAll(reader.poll(Duration.ofSeconds(1)));
      }
      tracker.add(new EventBatch(0, events, reader.getCheckpoint().shards().get(0), List.of()));
      tracker.finishAdding();
      tracker.acknowledge(events.size());

      assertThat(events).hasSizeLessThan(1_000);
      assertThat(tracker.getCheckpoint().findPosition(0)).isEqualTo(events.getLast().position());
    }
  }

  @Test
  void acknowledgedCheckpointNeverLiesInsideALargeTransaction() throws Exception {
    shard.execute(
        "CREATE TABLE acked (n INT, v TEXT)", "INSERT acked" + LARGE_ROWS.formatted(4_000));
    shard.waitUntilSaved();
    ReaderOptions options =
        new ReaderOptions("acked")
            .from(StartPoint.EARLIEST)
            .tables(List.of("acked"))
            .untilNow(true);

    List<ChangeEvent> events = new ArrayList<>();
    try (ChangeStreamReader reader = ChangeStreamReader.open(shard.cluster, options)) {
      AcknowledgementTracker tracker = new AcknowledgementTracker(reader);
      while (!reader.isFinished()) {
        reader.pollInParallel(
            Duration.ofSeconds(1),
            1,
            batch -> {
              tracker.add(batch);
              events.addAll(batch.events());
            });
      }

      tracker.acknowledge(events.size() - 1);
      assertThat(tracker.getCheckpoint().findPosition(0).index())
          .isLessThan(events.get(1).position().index());
      tracker.acknowledge(events.size());
      assertThat(tracker.getCheckpoint()).isEqualTo(reader.getCheckpoint());
    }
  }

  @Test
  void cascadingTableIsRefusedByNameUnlessAccepted() throws Exception {
    shard.execute(
        "CREATE TABLE parent (id INT PRIMARY KEY)",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
        "INSERT parent VALUES (1)",
        "INSERT child VALUES (1)");
    shard.waitUntilSaved();

    for (String start : List.of("earliest", "now", "snapshot")) {
      CommandResult result =
          shard.run("stream", "--from", start, "--until", "now", "--tables", "parent,child");
      assertThat(result.exitStatus()).isOne();
      assertThat(result.errors())
          .contains("table `child` is refused: it has a cascading foreign key");
    }
    assertThat(readRows("earliest", "parent")).hasSize(1);
    assertThat(readRows("earliest", "child", "--accept-unlogged", "child")).hasSize(1);
  }

  @Test
  void tableOutsideInnodbIsRefusedByNameUnlessAccepted() throws Exception {
    shard.execute(
        "CREATE TABLE engine_myisam (n INT) ENGINE MyISAM",
        "CREATE TABLE engine_memory (n INT PRIMARY KEY) ENGINE MEMORY",
        "CREATE TABLE engine_changed (n INT)",
        "INSERT engine_myisam VALUES (1)",
        "INSERT engine_memory VALUES (1)",
        "INSERT engine_changed VALUES (1)",
        "ALTER TABLE engine_changed ENGINE MyISAM");
    shard.waitUntilSaved();

    for (String start : List.of("earliest", "now", "snapshot")) {
      for (String table : List.of("engine_myisam", "engine_memory", "engine_changed")) {
        CommandResult result =
            shard.run("stream", "--from", start, "--until", "now", "--tables", table);
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errors())
            .contains("table `" + table + "` is refused", "another engine than InnoDB");
      }
    }
    for (String start : List.of("earliest", "snapshot")) {
      assertThat(readRows(start, "engine_*", "--accept-unlogged", "engine_*")).hasSize(3);
    }
  }

  @Test
  void invalidatedTableRefusesOnlyItsOwnReaders() throws Exception {
    shard.execute(
        "CREATE TABLE drifted (id INT PRIMARY KEY, a INT)", "CREATE TABLE steady LIKE drifted");
    shard.waitUntilSaved();
    executeUnlogged("ALTER TABLE shop.drifted RENAME COLUMN a TO b");
    shard.execute("BEGIN", "INSERT drifted VALUES (1, 1)", "INSERT steady VALUES (1, 1)", "COMMIT");
    shard.waitUntilSaved();

    assertThat(readRows("earliest", "steady")).hasSize(1);
    assertThat(
            shard
                .run("stream", "--from", "earliest", "--until", "now", "--tables", "drifted")
                .errors())
        .contains("table `drifted` is refused: DDL that MySQL has not logged");
    assertThat(readRows("snapshot", "drifted").getFirst().get("after"))
        .hasToString("{\"id\":1,\"b\":1}");
  }

  @Test
  void tableThatWasCreatedWithoutAnEventIsRefusedUntilItsDefinitionIsKnown() throws Exception {
    executeUnlogged("CREATE TABLE shop.hidden (n INT)");
    shard.execute("INSERT hidden VALUES (1)");
    shard.waitUntilSaved();
    assertThat(
            shard
                .run("stream", "--from", "snapshot", "--until", "now", "--tables", "hidden")
                .errors())
        .contains("table `hidden` is refused", "unknown definition");
    assertThat(readRows("snapshot", "hidden", "--accept-unlogged", "hidden")).isEmpty();

    shard.execute("INSERT hidden VALUES (2)");
    shard.waitUntilSaved();
    assertThat(readRows("snapshot", "hidden")).hasSize(2);
  }

  @Test
  void operatorInvalidatesOneTableAfterAnUnloggedWrite() throws Exception {
    shard.execute(
        "CREATE TABLE purged (id INT)",
        "CREATE TABLE intact LIKE purged",
        "INSERT purged VALUES (1), (2)");
    shard.execute("SET sql_log_bin = 0", "DELETE FROM purged WHERE id = 1");
    shard.waitUntilSaved();

    shard.run("cluster", "resync", "--shard", "0", "--table", "purged").requireSuccess();
    shard.execute("INSERT intact VALUES (1)", "INSERT purged VALUES (3)");
    shard.waitUntilSaved();

    assertThat(
            shard
                .run("stream", "--from", "earliest", "--until", "now", "--tables", "purged")
                .errors())
        .contains("table `purged` is refused", "resync --table");
    assertThat(readRows("earliest", "intact")).hasSize(1);
    assertThat(readRows("snapshot", "purged"))
        .map(row -> row.at("/after/id").asInt())
        .containsExactly(2, 3);
    assertThat(shard.run("history", "--shard", "0", "--table", "purged").requireSuccess())
        .contains("without events");
    assertThat(shard.run("cluster", "resync", "--shard", "0", "--table", "absent").errors())
        .contains("has no table `absent`");
  }

  @Test
  void readerStopsJustBeforeADroppedPartitionAndContinuesIfItAccepts() throws Exception {
    shard.execute(
        "CREATE TABLE parted (n INT) PARTITION BY LIST (n) (PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2))",
        "INSERT parted VALUES (1)",
        "ALTER TABLE parted DROP PARTITION p1",
        "INSERT parted VALUES (2)");
    shard.waitUntilSaved();
    String checkpoint = directory.resolve("parted.json").toString();

    CommandResult refused =
        shard.run(
            "stream",
            "--from",
            "earliest",
            "--until",
            "now",
            "--tables",
            "parted",
            "--checkpoint",
            checkpoint);
    List<JsonNode> rest =
        shard.runForJson(
            "stream",
            "--until",
            "now",
            "--tables",
            "parted",
            "--checkpoint",
            checkpoint,
            "--accept-unlogged",
            "*");

    assertThat(refused.errors()).contains("table `parted` is refused: DROP PARTITION at position");
    assertThat(refused.output()).contains("\"after\":{\"n\":1}").doesNotContain("DROP PARTITION");
    assertThat(rest).hasSize(2);
    assertThat(rest.getFirst().at("/tableChanges/0/unlogged").asText()).isEqualTo("DROP PARTITION");
  }

  @Test
  void snapshotRestartsIfAnUnreadTableSwapsItsColumnNames() throws Exception {
    shard.execute(
        "CREATE TABLE swap_00 (n INT, v MEDIUMTEXT)",
        "INSERT swap_00" + LARGE_ROWS.formatted(20_000));
    for (int number = 1; number <= 50; number++) {
      shard.execute("CREATE TABLE swap_%02d (a INT, b INT)".formatted(number));
    }
    shard.execute("INSERT swap_50 VALUES (1, 2)");
    shard.waitUntilSaved();
    ReaderOptions options =
        new ReaderOptions("swap")
            .from(StartPoint.SNAPSHOT)
            .tables(List.of("swap_*"))
            .bufferBytes(1)
            .untilNow(true);

    List<ChangeEvent> events = new ArrayList<>();
    try (ChangeStreamReader reader = ChangeStreamReader.open(shard.cluster, options)) {
      while (events.size() < 2) {
        events.addAll(reader.poll(Duration.ofSeconds(1)));
      }
      shard.execute("ALTER TABLE swap_50 RENAME COLUMN a TO b, RENAME COLUMN b TO a");
      shard.mysql.waitForReplicas();
      while (!reader.isFinished()) {
        events.addAll(reader.poll(Duration.ofSeconds(1)));
      }
    }

    assertThat(
            events.stream()
                .filter(event ->
                    event instanceof ChangeEvent.SnapshotStarted started && started.restarted()))
        .isNotEmpty();
    assertThat(
            events.stream()
                .filter(event ->
                    event instanceof ChangeEvent.RowChanged row && row.table().equals("swap_50")))
        .map(event -> ((ChangeEvent.RowChanged) event).after().toMap())
        .containsExactly(Map.of("b", 1L, "a", 2L));
  }

  /** Executes {@code sql} on each server separately, as in a rolling change. */
  private static void executeUnlogged(String sql) throws SQLException {
    shard.mysql.waitForReplicas();
    shard.executeOnReplicas(
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        sql,
        "SET GLOBAL super_read_only = ON");
    shard.execute("SET sql_log_bin = 0", sql);
  }

  private static List<JsonNode> readRows(String start, String tables, String... options) {
    return shard
        .runForJson(
            Stream.concat(
                    Stream.of("stream", "--from", start, "--until", "now", "--tables", tables),
                    Stream.of(options))
                .toArray(String[]::new))
        .stream()
        .filter(event -> event.has("op"))
        .toList();
  }
}
