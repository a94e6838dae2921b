package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Following continues after a restart of MySQL, and not after a restore that reuses a GTID. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlResumeTest extends FollowedShardFixture {
  @Test
  void failoverToAReplicaThatHasPurgedIsNoFork() throws Exception {
    shard.startCluster();
    shard.waitUntilSaved();
    waitUntilFileIsRecorded();
    purgeBinaryLog(replica);
    purgeBinaryLog(otherReplica);

    var _ = shard.mysql.failOver();

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void rotationDuringAnOutageAfterAnObservedRestartIsNoFork() throws Exception {
    shard.startCluster();
    primary.restart();
    waitUntilFileIsRecorded();
    shard.waitUntilSaved();
    waitUntilFileIsRecorded();
    shard.run("cluster", "down").requireSuccess();
    for (LocalMysql server : List.of(primary, replica, otherReplica)) {
      purgeBinaryLog(server);
    }
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void reorderedCommitsOfAPromotedReplicaAreNoFork() throws Exception {
    shard.startCluster();
    replica.execute("STOP REPLICA", "SET GLOBAL super_read_only = OFF");
    commitNumberedRow(primary, 1);
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    commitNumberedRow(primary, 2);
    // The parallel applier can commit changes of MyISAM tables in this order.
    commitNumberedRow(replica, 2);
    commitNumberedRow(replica, 1);
    switchPrimary(replica);
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().problem()).isNull();
    assertThat(shard.readRows()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void commitBeforeAPartlySavedTransactionIsNoFork() throws Exception {
    String insert =
        "INSERT shop.document WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT REPEAT('x', 100000) FROM s";
    shard.execute("CREATE TABLE document (body MEDIUMTEXT) ENGINE = MyISAM");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    replica.execute("STOP REPLICA", "SET GLOBAL super_read_only = OFF");
    try (ChangeStreamReader reader = openReader(/* untilNow= */ false)) {
      commitNumbered(primary, 1, insert);
      FollowedShard.waitUntil(() ->
          reader.poll(Duration.ofSeconds(1)).stream()
              .anyMatch(ChangeEvent.RowChanged.class::isInstance));
      shard.getNodes().killAll();
    }
    commitNumberedRow(primary, 2);
    commitNumberedRow(replica, 2);
    commitNumbered(replica, 1, insert);
    switchPrimary(replica);
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().problem()).isNull();
    try (ChangeStreamReader reader = openReader(/* untilNow= */ true)) {
      assertThat(countSnapshotRows(reader, "document")).isEqualTo(1_000);
    }
    assertThat(
            shard
                .run("stream", "--from", "earliest", "--until", "now", "--tables", "item")
                .requireSuccess())
        .containsOnlyOnce("numbered");
  }

  @Test
  void commitBeforeASavedXaPrepareIsNoFork() throws Exception {
    String[] prepare = {
      "XA START 'x'", "INSERT shop.item VALUES (1, 'one')", "XA END 'x'", "XA PREPARE 'x'"
    };
    shard.startCluster();
    replica.execute("STOP REPLICA", "SET GLOBAL super_read_only = OFF");
    commitNumbered(primary, 1, prepare);
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    commitNumberedRow(primary, 2);
    commitNumberedRow(replica, 2);
    commitNumbered(replica, 1, prepare);
    switchPrimary(replica);
    shard.run("cluster", "up").requireSuccess();
    shard.execute("XA COMMIT 'x'");

    assertThat(writeAndAwaitOutcome().problem()).isNull();
    assertThat(shard.readRows()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void tableThatAPromotedReplicaHasOptimizedIsNoFork() throws Exception {
    shard.execute("CREATE TABLE sale (day DATE)");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    replica.execute("SET GLOBAL super_read_only = OFF", "OPTIMIZE TABLE shop.sale");
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.waitUntilSaved();

    switchPrimary(replica);

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void injectedLastTransactionThatThePrimaryHasPurgedIsNoFork() throws Exception {
    shard.startCluster();
    commitErrantAndInject(replica, "FLUSH PRIVILEGES");
    shard.mysql.waitForReplicas();
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    purgeBinaryLog(primary);
    shard.run("cluster", "up").requireSuccess();

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void xaTransactionsContinueAfterTheirPrepareIsPurged() throws Exception {
    shard.startCluster();
    shard.execute(
        "CREATE DATABASE ledger",
        "CREATE TABLE ledger.entry (id INT PRIMARY KEY)",
        "XA START 'other'",
        "INSERT ledger.entry VALUES (1)",
        "XA END 'other'",
        "XA PREPARE 'other'",
        "XA START 'undone'",
        "INSERT item VALUES (1, 'one')",
        "XA END 'undone'",
        "XA PREPARE 'undone'");
    shard.mysql.waitForReplicas();
    shard.waitUntilSaved();
    purgeBinaryLog(replica);
    purgeBinaryLog(otherReplica);
    shard.execute(
        "XA START 'kept'", "INSERT item VALUES (2, 'two')", "XA END 'kept'", "XA PREPARE 'kept'");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    purgeBinaryLog(primary);
    shard.run("cluster", "up").requireSuccess();

    shard.execute("XA COMMIT 'other'", "XA ROLLBACK 'undone'", "XA COMMIT 'kept'");

    assertThat(writeAndAwaitOutcome().problem()).isNull();
    assertThat(shard.readRows()).hasSize(2).first().asString().contains("two");
  }

  @Test
  void purgeDuringARestartOfAnIdlePrimaryIsNoFork() throws Exception {
    shard.startCluster();
    String last = shard.execute("INSERT item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    shard.waitUntilSaved();
    purgeBinaryLog(replica);
    purgeBinaryLog(otherReplica);
    waitUntilFileIsRecorded();
    // The lock hides the purge from the leader, as if MySQL had made it during its start.
    primary.execute("SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT LOCK");
    primary.restart();
    primary.execute(
        "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY",
        "SET sql_log_bin = 0",
        "ALTER USER schemalog ACCOUNT UNLOCK");

    assertThat(isPurged(primary, last)).isTrue();
    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }

  @Test
  void reusedEarlyGtidOfARestoredServerIsAFork() throws Exception {
    String reused = promoteRestoredPrimary("INSERT shop.item VALUES (101, 'reused')");

    assertThat(writeAndAwaitOutcome().problem()).contains("under the GTID " + reused);
  }

  @Test
  void reusedEarlyGtidThatIsPurgedStopsTheShard() throws Exception {
    String reused =
        promoteRestoredPrimary("INSERT shop.item VALUES (101, 'reused')", /* purgesLog= */ true);

    assertThat(writeAndAwaitOutcome().problem())
        .contains(reused.replace(":", ":1-"), "a fork cannot be excluded");
  }

  @Test
  void restoredServerThatReplicatesItsOwnTransactionsIsNoFork() throws Exception {
    promoteRestoredPrimary("DO 0");

    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }

  /**
   * Executes {@code statement} after the restore, and returns the first GTID that the dump lacks.
   */
  private String promoteRestoredPrimary(String statement) throws Exception {
    return promoteRestoredPrimary(statement, /* purgesLog= */ false);
  }

  private String promoteRestoredPrimary(String statement, boolean purgesLog) throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    shard.startCluster();
    String first = shard.execute("INSERT item VALUES (1, 'one')");
    shard.execute("INSERT item VALUES (2, 'two')", "INSERT item VALUES (3, 'three')");
    switchPrimary(replica);
    shard.execute("INSERT item VALUES (4, 'four')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    resetServer(primary, dumped, "TRUNCATE shop.item");
    primary.execute(statement, "SET GLOBAL server_id = 99");
    if (purgesLog) {
      purgeBinaryLog(primary);
    }
    primary.replicateFrom(replica);
    switchPrimary(primary);
    shard.run("cluster", "up").requireSuccess();
    return first;
  }

  private void waitUntilFileIsRecorded() throws Exception {
    String counter = "Com_" + primary.queryVersion().getLogStatusStatement().replace(' ', '_');
    long pollCount = queryStatus(primary, counter);
    FollowedShard.waitUntil(() -> queryStatus(primary, counter) > pollCount + 4);
  }

  private ChangeStreamReader openReader(boolean untilNow) throws Exception {
    return ChangeStreamReader.open(
        shard.cluster,
        new ReaderOptions("reader")
            .from(StartPoint.EARLIEST)
            .acceptUnloggedChanges(List.of("document"))
            .untilNow(untilNow));
  }

  private static void commitNumberedRow(LocalMysql server, int number) throws SQLException {
    commitNumbered(server, number, "INSERT shop.item VALUES (" + number + ", 'numbered')");
  }

  private static void commitNumbered(LocalMysql server, int number, String... statements)
      throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      session.execute("SET original_commit_timestamp = " + number);
      session.execute("SET gtid_next = '" + new UUID(7, 7) + ":" + number + "'");
      for (String statement : statements) {
        session.execute(statement);
      }
    }
  }

  private static boolean isPurged(LocalMysql server, String gtid) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      return session.queryPurgedSet().containsAll(GtidSet.parse(gtid));
    }
  }
}
