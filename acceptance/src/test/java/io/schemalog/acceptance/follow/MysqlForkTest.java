package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Forks and second primaries that the last saved transaction alone does not show. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlForkTest extends FollowedShardFixture {

  @Test
  void reusedGtidBeforeTheFirstDefinitionsIsAFork() throws Exception {
    String gtid = commitForkedTransaction();
    shard.startCluster();

    switchPrimary(replica);

    assertStopsAtNextWrite("another transaction than the saved one under the GTID " + gtid);
  }

  @Test
  void injectedLastTransactionIsNoFork() throws Exception {
    String assignment = "SET gtid_next = '" + new UUID(7, 7) + ":1'";
    replica.execute("SET GLOBAL super_read_only = OFF", assignment, "FLUSH PRIVILEGES");
    primary.execute(assignment, "BEGIN", "COMMIT");
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    switchPrimary(replica);
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
    assertThat(shard.readRows()).hasSize(1);
  }

  @Test
  void emptyTransactionInPlaceOfTheLastChangeIsAFork() throws Exception {
    replica.execute("STOP REPLICA");
    String gtid = shard.execute("INSERT item VALUES (1, 'saved')");
    replica.execute("SET gtid_next = '" + gtid + "'", "BEGIN", "COMMIT");
    replica.replicateFrom(primary);
    shard.startCluster();

    switchPrimary(replica);

    assertStopsAtNextWrite("another transaction than the saved one under the GTID " + gtid);
  }

  @Test
  void reusedGtidOfAFormerPrimaryIsAFork() throws Exception {
    shard.startCluster();
    String gtid = commitForkedTransaction();
    // An errant transaction, and the empty ones that are injected for it, are no fork.
    for (LocalMysql server : List.of(replica, otherReplica, primary)) {
      server.execute("SET gtid_next = '" + new UUID(7, 7) + ":1'", "BEGIN", "COMMIT");
    }
    shard.execute(
        "SET gtid_next = '" + new UUID(8, 8) + ":1'", "INSERT item VALUES (2, 'other origin')");
    shard.waitUntilSaved();
    switchPrimary(otherReplica);
    shard.execute("INSERT item VALUES (3, 'second primary')");
    shard.waitUntilSaved();

    switchPrimary(replica);

    assertStopsAtNextWrite("another transaction than the saved one under the GTID " + gtid);
  }

  @Test
  void relayedWriteOfAForkedServerIsNotSaved() throws Exception {
    shard.startCluster();
    String gtid = commitForkedTransaction();
    shard.waitUntilSaved();
    String saved = shard.getStatus().savedGtids();

    // Both servers have a replica, so the leader keeps reading the demoted one.
    primary.replicateFrom(replica);
    replica.execute("SET GLOBAL super_read_only = OFF", "INSERT shop.item VALUES (2, 'relayed')");

    SourceStatus result =
        shard.waitForStatus(status ->
            status.state() == SourceStatus.State.STOPPED || !status.savedGtids().equals(saved));
    assertThat(result.savedGtids()).isEqualTo(saved);
    assertThat(result.problem()).contains("than the saved one under the GTID " + gtid);
  }

  @Test
  void reusedGtidThatAllServersHavePurgedStopsTheShard() throws Exception {
    shard.startCluster();
    replica.execute("STOP REPLICA");
    String gtid = shard.execute("INSERT item VALUES (1, 'saved')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    reuseGtid(gtid);

    switchPrimary(replica);
    purgeBinaryLogs();
    restartPrimary();
    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite("a fork cannot be excluded");
  }

  @Test
  void unobservedPurgeWithoutARestartStopsTheShard() throws Exception {
    shard.startCluster();
    replica.execute("STOP REPLICA");
    String gtid = shard.execute("INSERT item VALUES (1, 'saved')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    reuseGtid(gtid);
    switchPrimary(replica);
    purgeBinaryLogs();
    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite("a fork cannot be excluded");
  }

  @Test
  void restoreOfAllServersWithoutARestartStopsTheShard() throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    shard.startCluster();
    shard.execute("INSERT item VALUES (1, 'saved')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    for (LocalMysql server : List.of(replica, otherReplica, primary)) {
      resetServer(server, dumped, "TRUNCATE shop.item");
    }
    replica.replicateFrom(primary);
    otherReplica.replicateFrom(primary);
    shard.execute("INSERT item VALUES (1, 'reused')");
    purgeBinaryLogs();
    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite("a fork cannot be excluded");
  }

  @Test
  void purgeDoesNotEndTheStopOfAFork() throws Exception {
    shard.startCluster();
    commitForkedTransaction();
    shard.waitUntilSaved();
    switchPrimary(replica);
    shard.waitUntilStopped();

    purgeBinaryLog(replica);
    shard.execute("INSERT item VALUES (2, 'after the fork')");

    assertStopRemains(replica);
  }

  @Test
  void observedPurgeOfAnIdleShardIsNoFork() throws Exception {
    shard.startCluster();
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.waitUntilSaved();
    purgeBinaryLogs();
    waitUntilCompared();
    restartPrimary();
    shard.execute("INSERT item VALUES (2, 'two')");

    shard.waitUntilSaved();
    assertThat(shard.readRows()).hasSize(2);
  }

  @Test
  void stoppedReplicaIsASecondPrimaryOnlyAfterAnotherWrite() throws Exception {
    replica.execute("SET GLOBAL read_only = OFF", "CREATE DATABASE reports");
    shard.startCluster();
    waitUntilCompared();
    shard.run("cluster", "down").requireSuccess();
    replica.execute("STOP REPLICA");
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().problem()).isNull();

    replica.execute("INSERT shop.item VALUES (1, 'second primary')");
    assertThat(shard.waitUntilStopped()).contains("two primaries");
  }

  @Test
  void secondPrimaryThatWroteDuringAnOutageStopsTheShard() throws Exception {
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    replica.execute(
        "STOP REPLICA",
        "SET GLOBAL read_only = OFF",
        "INSERT shop.item VALUES (1, 'second primary')");
    shard.execute("INSERT item VALUES (1, 'former primary')");

    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite("two primaries");
    assertThat(shard.readIncompleteRows("two primaries")).isEmpty();
  }

  /**
   * Gives {@link #replica} another transaction than the others under one GTID, and returns that.
   */
  private String commitForkedTransaction() throws SQLException {
    replica.execute("STOP REPLICA");
    String gtid = shard.execute("INSERT item VALUES (1, 'saved')");
    reuseGtid(gtid);
    return gtid;
  }

  private void reuseGtid(String gtid) throws SQLException {
    replica.execute(
        "SET GLOBAL super_read_only = OFF",
        "SET gtid_next = '" + gtid + "'",
        "INSERT shop.item VALUES (1, 'reused')");
    replica.replicateFrom(primary);
  }

  private void assertStopsAtNextWrite(String expectedCause) throws SQLException {
    assertThat(writeAndAwaitOutcome().problem()).contains(expectedCause);
  }

  /** MySQL reports its start in whole seconds, so this first lets the current second end. */
  private void restartPrimary() throws Exception {
    Thread.sleep(Duration.ofSeconds(2));
    shard.mysql.getPrimary().restart();
  }
}
