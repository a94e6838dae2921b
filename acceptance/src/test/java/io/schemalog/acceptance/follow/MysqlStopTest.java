package io.schemalog.acceptance.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever the log cannot follow stops the shard with its cause, before any wrong event. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlStopTest {
  private FollowedShard shard;

  @BeforeEach
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory);
    shard.startCluster();
    shard.execute("INSERT INTO item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    shard.waitUntilSaved();
  }

  @AfterEach
  void stopShard() {
    shard.close();
  }

  @Test
  void promotingAReplicaThatLacksASavedChangeIsReportedUntilAResync() throws Exception {
    LocalMysql stale = shard.mysql.getReplicas().get(0);
    LocalMysql current = shard.mysql.getReplicas().get(1);
    stale.execute("STOP REPLICA");
    String gtid = shard.execute("ALTER TABLE item ADD saved INT");
    shard.waitUntilSaved();
    assertThat(shard.run("cluster", "resync", "--shard", "0").errors()).contains("is not stopped");

    try (ChangeStreamReader live =
        ChangeStreamReader.open(
            shard.cluster, new ReaderOptions("live").from(new StartPoint.Earliest()))) {
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      for (int eventCount = 0;
          eventCount < 3;
          eventCount += live.poll(Duration.ofSeconds(1)).size()) {
        assertThat(deadline.hasPassed()).isFalse();
      }
      shard.mysql.getPrimary().kill();
      shard.mysql.promote(stale);
      current.replicateFrom(stale);
      shard.execute("INSERT INTO item VALUES (2, 'forked')");

      assertThat(shard.waitUntilStopped()).contains("fork", ":" + stale.getPort(), gtid);
      assertThat(shard.run("status").requireSuccess())
          .contains("shard 0 is stopped: fork", "cluster resync --shard 0");
      TestCluster.waitUntil(
          "the page shows the fork",
          () ->
              fetchText(NodeName.router(0), "/api/status")
                  .matches("(?s).*Shard 0 has stopped following MySQL.*" + gtid + ".*"));
      assertThat(
              NodeName.serversOf(0).stream()
                  .map(server -> fetchText(server, "/metrics"))
                  .collect(Collectors.joining()))
          .contains(
              "schemalog_mysql_source_state{state=\"stopped\"} 1",
              "schemalog_mysql_pending_seconds 0");

      shard.mysql.rejoin(current);
      shard.run("cluster", "resync", "--shard", "0").requireSuccess();
      shard.execute("INSERT INTO item VALUES (3, 'three')");
      shard.waitUntilSaved();
      assertThatThrownBy(
              () -> {
                for (int count = 0; count < 60; count++) {
                  assertThat(live.poll(Duration.ofSeconds(1))).isEmpty();
                }
              })
          .isInstanceOf(PositionPrunedException.class);
    }
    assertThat(shard.readRows()).containsExactly("{\"id\":3,\"name\":\"three\"}");
    assertThat(shard.run("schema", "show", "--table", "item", "--shard", "0").requireSuccess())
        .doesNotContain("`saved`");
  }

  @Test
  void promotionWithoutTheFenceStopsTheShard() throws Exception {
    LocalMysql former = shard.mysql.getPrimary();
    shard.mysql.promote(shard.mysql.getReplicas().getFirst());
    former.execute("INSERT INTO shop.item VALUES (2, 'former primary')");
    String gtid = shard.execute("INSERT INTO item VALUES (2, 'new primary')");

    assertThat(shard.waitUntilStopped()).contains("two primaries", gtid);
    assertThat(shard.readIncompleteRows("two primaries"))
        .noneMatch(row -> row.contains("new primary"));

    shard.run("cluster", "down").requireSuccess();
    former.execute("INSERT INTO shop.item VALUES (3, 'while stopped')");
    shard.run("cluster", "up").requireSuccess();
    shard.waitForStatus(status -> !status.pendingGtids().isEmpty());
    assertThat(shard.readIncompleteRows("two primaries"))
        .noneMatch(row -> row.contains("while stopped"));
    assertThat(shard.getStatus().problem()).contains("two primaries");

    shard.execute("SET GLOBAL super_read_only = ON");
    shard.waitForStatus(status -> status.state() == SourceStatus.State.FOLLOWING);
    assertThat(shard.readRows()).last().isEqualTo("{\"id\":3,\"name\":\"while stopped\"}");
  }

  @Test
  void reusedGtidIsAFork() throws Exception {
    LocalMysql restored = shard.mysql.getReplicas().get(0);
    LocalMysql other = shard.mysql.getReplicas().get(1);
    restored.execute("STOP REPLICA");
    String gtid = shard.execute("INSERT INTO item VALUES (2, 'saved')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();

    shard.mysql.getPrimary().kill();
    shard.mysql.promote(restored);
    shard.execute("SET gtid_next = '" + gtid + "'", "INSERT INTO item VALUES (2, 'reused')");
    other.replicateFrom(restored);
    shard.run("cluster", "up").requireSuccess();

    assertThat(shard.waitUntilStopped()).contains("another transaction than the saved one", gtid);
  }

  @Test
  void readerOfAStoppedShardReachesTheEndOfTheLogAndSurvivesAPrune() throws Exception {
    shard.execute("REVOKE TRIGGER ON *.* FROM schemalog");
    shard.execute(
        "CREATE DATABASE audit",
        "CREATE TABLE audit.counts (row_count INT)",
        "INSERT item VALUES (2, 'two')");
    shard.waitUntilSaved();
    String lastEvent =
        shard
            .runForJson("stream", "--from", "earliest", "--until", "now")
            .getLast()
            .findValue("position")
            .asText();
    shard.execute("SET binlog_format = STATEMENT", "INSERT audit.counts SELECT COUNT(*) FROM item");
    shard.waitUntilStopped();
    LogPosition end =
        new ObjectMapper()
                .readTree(shard.run("status", "--json").requireSuccess())
                .findValuesAsText("applied_position")
                .stream()
                .map(LogPosition::parse)
                .max(Comparator.comparingLong(LogPosition::index))
                .orElseThrow();

    try (ChangeStreamReader bounded =
        ChangeStreamReader.open(
            shard.cluster,
            new ReaderOptions("bounded")
                .from(new StartPoint.After(LogPosition.parse(lastEvent)))
                .untilNow(true))) {
      assertThatThrownBy(() ->
              FollowedShard.waitUntil(
                  () -> !bounded.poll(Duration.ofSeconds(1)).isEmpty() || bounded.isFinished()))
          .hasMessageContaining("is incomplete: the shard is stopped");
      assertThat(bounded.isFinished()).isFalse();
    }
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(
            shard.cluster,
            new ReaderOptions("current")
                .from(new StartPoint.After(LogPosition.parse(lastEvent))))) {
      FollowedShard.waitUntil(() -> {
        assertThat(reader.poll(Duration.ofMillis(100))).isEmpty();
        LogPosition position = reader.getCheckpoint().findPosition(0);
        return position != null && position.index() >= end.index();
      });
      shard.run("prune", "--through", end.toString()).requireSuccess();
      shard.execute("GRANT TRIGGER ON audit.* TO schemalog", "INSERT item VALUES (3, 'three')");

      FollowedShard.waitUntil(() -> !reader.poll(Duration.ofSeconds(1)).isEmpty());
    }
  }

  @Test
  void purgedLogStopsTheShardUntilAResync() throws Exception {
    shard.run("cluster", "down").requireSuccess();
    String purged = shard.execute("INSERT INTO item VALUES (2, 'purged')");
    shard.mysql.waitForReplicas();
    TestCluster.waitUntil("the replicas release the first binary log", this::purgeBinaryLog);
    shard.run("cluster", "up").requireSuccess();
    assertThat(shard.waitUntilStopped()).contains("has purged the binary log of " + purged);
    assertThat(shard.readIncompleteRows(purged)).containsExactly("{\"id\":1,\"name\":\"one\"}");
    shard.run("cluster", "resync", "--shard", "0").requireSuccess();

    shard.execute("INSERT INTO item VALUES (3, 'three')");
    shard.waitUntilSaved();
    assertThat(shard.readRows()).containsExactly("{\"id\":3,\"name\":\"three\"}");
  }

  private boolean purgeBinaryLog() {
    try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      session.execute("FLUSH LOCAL BINARY LOGS");
      session.execute("PURGE BINARY LOGS TO '" + session.queryLogStatus().getFirst() + "'");
      return session.queryValue("SELECT @@GLOBAL.gtid_purged = @@GLOBAL.gtid_executed").equals("1");
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private String fetchText(NodeName node, String path) {
    Address address = ClusterDirectory.open(shard.cluster).config().getNode(node).httpAddress();
    try (InputStream body = URI.create("http://" + address + path).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
