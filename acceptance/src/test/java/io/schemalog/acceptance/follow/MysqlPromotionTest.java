package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A promoted server is followed if, and only if, it is known to have the saved transactions. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlPromotionTest extends FollowedShardFixture {
  @Test
  void everydayOperationsNeedNoOperator() throws Exception {
    // An old fleet has purged its history, and its replicas have rotated their logs.
    shard.executeOnReplicas("FLUSH SLOW LOGS");
    injectErrantTransactions();
    purgeBinaryLogs();
    shard.startCluster();

    // Following needs no privilege on views.
    shard.execute(
        "REVOKE IF EXISTS SHOW VIEW ON *.* FROM schemalog",
        "CREATE VIEW v AS SELECT 1",
        "CREATE TABLE IF NOT EXISTS v (n INT)");
    shard.executeOnReplicas("FLUSH SLOW LOGS");
    insertAndAwaitSaved(1);
    injectErrantTransactions();
    shard.mysql.waitForReplicas();
    waitUntilCompared();
    purgeBinaryLogs();
    replica.restart();
    switchPrimary(replica);
    insertAndAwaitSaved(2);

    // The leader's last results end with it.
    shard.getNodes().killAll();
    shard.execute("INSERT item (id) VALUES (3)");
    shard.mysql.waitForReplicas();
    LocalMysql former = shard.mysql.failOver();
    shard.run("cluster", "up").requireSuccess();
    insertAndAwaitSaved(4);

    var _ = shard.mysql.rejoin(former);
    shard.mysql.waitForReplicas();
    waitUntilCompared();
    purgeBinaryLogs();
    switchPrimary(former);
    insertAndAwaitSaved(5);

    assertThat(shard.readRows()).hasSize(5).doesNotHaveDuplicates();
    assertThat(shard.getStatus().servers()).allMatch(server -> server.problem() == null);
  }

  @Test
  void purgeAroundARestartIsNoRestoreUnlessItHidesATransaction() throws Exception {
    shard.startCluster();
    insertAndAwaitSaved(1);
    purgeBinaryLog(primary);
    primary.restart();
    insertAndAwaitSaved(2);
    waitUntilCompared();
    restartAndPurgeUnobserved(primary);
    insertAndAwaitSaved(3);

    switchPrimary(replica);
    insertAndAwaitSaved(4);
    waitUntilCompared();
    restartAndPurgeUnobserved(primary);
    switchPrimary(primary);
    insertAndAwaitSaved(5);

    // This server has the sets and files of the one above, and other rows.
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    String reused = shard.execute("INSERT item (id) VALUES (6)");
    shard.waitUntilSaved();
    waitUntilCompared();
    restartAndPurgeUnobserved(
        primary,
        primary.queryVersion().getLogResetStatement() + " TO 100",
        "SET GLOBAL gtid_purged = '" + dumped + "'",
        "SET gtid_next = '" + reused + "'",
        "INSERT shop.item (id) VALUES (106)");
    assertThat(shard.waitUntilStopped()).contains("a fork cannot be excluded");
  }

  /** A locked account keeps the leader out from the restart until after the purge. */
  private static void restartAndPurgeUnobserved(LocalMysql server, String... statements)
      throws Exception {
    server.execute(
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "ALTER USER schemalog ACCOUNT LOCK");
    server.restart();
    server.execute(statements);
    purgeBinaryLog(server);
    server.execute(
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "ALTER USER schemalog ACCOUNT UNLOCK");
  }

  @Test
  void transactionsThatRunningAppliersHaveSkippedInAdvanceAreForks() throws Exception {
    shard.startCluster();
    String first = predictGtid();
    replica.execute("SET gtid_next = '" + first + "'", "BEGIN", "COMMIT");
    insertAndAwaitSaved(1);
    shard.mysql.waitForReplicas();
    String second = predictGtid();
    otherReplica.execute("SET GLOBAL gtid_purged = '+" + second + "'");
    insertAndAwaitSaved(2);
    insertAndAwaitSaved(3);

    switchPrimary(replica);
    assertThat(shard.waitUntilStopped()).contains("fork", first);

    switchPrimary(otherReplica);
    assertThat(
            shard
                .waitForStatus(status -> String.valueOf(status.problem()).contains(second))
                .problem())
        .contains("a fork cannot be excluded");

    switchPrimary(primary);
    shard.execute("INSERT item (id) VALUES (4)");
    shard.waitUntilSaved();
  }

  @Test
  void skippedXaCommitAndSkippedRowBesideALargeOneAreDetected() throws Exception {
    shard.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, body LONGBLOB)",
        "INSERT document VALUES (1, '')");
    shard.mysql.waitForReplicas();
    for (LocalMysql server : List.of(primary, otherReplica)) {
      server.execute(
          "SET GLOBAL super_read_only = OFF",
          "SET sql_log_bin = 0",
          "INSERT shop.document VALUES (2, '')");
    }
    shard.startCluster();
    replica.execute("SET GLOBAL replica_exec_mode = IDEMPOTENT");
    String update =
        shard.execute("UPDATE document SET body = IF(id = 1, REPEAT('x', 3000000), 'x')");
    shard.mysql.waitForReplicas();
    replica.execute("SET GLOBAL replica_exec_mode = STRICT");
    waitUntilRebuildIsRequested(update);

    shard.execute("XA START 'x'", "INSERT item (id) VALUES (1)", "XA END 'x'", "XA PREPARE 'x'");
    shard.mysql.waitForReplicas();
    String commit = predictGtid();
    otherReplica.execute("SET gtid_next = '" + commit + "'", "BEGIN", "COMMIT");
    shard.execute("XA COMMIT 'x'");
    waitUntilRebuildIsRequested(commit);
  }

  @Test
  void restoredServerThatHasPurgedAReusedGtidStopsTheShardUntilAResync() throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    shard.startCluster();
    insertAndAwaitSaved(1);
    insertAndAwaitSaved(2);
    switchPrimary(replica);
    insertAndAwaitSaved(3);
    shard.run("cluster", "down").requireSuccess();
    resetServer(primary, dumped, "TRUNCATE shop.item");
    primary.execute("INSERT shop.item (id) VALUES (101)", "SET GLOBAL server_id = 99");
    primary.replicateFrom(replica);
    shard.mysql.waitForReplicas();
    purgeBinaryLog(primary);
    // Observing the server as a replica does not clear it.
    shard.run("cluster", "up").requireSuccess();
    shard.waitForStatus(status ->
        String.valueOf(status.servers().getFirst().problem()).contains("may have been restored"));

    switchPrimary(primary);

    assertThat(shard.waitUntilStopped()).contains("a fork cannot be excluded");
    shard.run("cluster", "resync", "--shard", "0").requireSuccess();
    insertAndAwaitSaved(4);
  }

  @Test
  void relayedWriteOfASilentServerIsNotSaved() throws Exception {
    shard.startCluster();
    insertAndAwaitSaved(1);
    shard.mysql.waitForReplicas();
    waitUntilCompared();
    shard.run("cluster", "down").requireSuccess();
    replica.execute(
        "STOP REPLICA",
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "ALTER USER schemalog ACCOUNT LOCK");
    primary.replicateFrom(replica);
    replica.execute("INSERT shop.item (id) VALUES (2)");
    GtidSet relayed = ReplicaSet.queryExecutedSet(replica);
    ReplicaSet.waitUntilExecuted(otherReplica, relayed);
    shard.run("cluster", "up").requireSuccess();

    Predicate<SourceStatus> isSaved =
        status -> GtidSet.parse(status.savedGtids()).containsAll(relayed);
    assertThat(
            shard.waitForStatus(
                isSaved.or(status -> String.valueOf(status.problem()).contains("relays"))))
        .matches(isSaved.negate());

    replica.execute("SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT UNLOCK");
    shard.waitForStatus(isSaved);
  }

  private void insertAndAwaitSaved(int id) throws SQLException {
    GtidSet write = GtidSet.parse(shard.execute("INSERT item (id) VALUES (" + id + ")"));
    assertThat(
            shard.waitForStatus(status ->
                status.state() == SourceStatus.State.STOPPED
                    || GtidSet.parse(status.savedGtids()).containsAll(write)))
        .matches(status -> status.state() != SourceStatus.State.STOPPED);
  }

  /** Gives the primary an empty transaction for each of a replica's own, as failover tools do. */
  private void injectErrantTransactions() throws SQLException {
    for (LocalMysql server : shard.mysql.getReplicas()) {
      GtidSet errant =
          ReplicaSet.queryExecutedSet(server).subtract(ReplicaSet.queryExecutedSet(primary));
      primary.execute("SET gtid_next = '" + errant + "'", "BEGIN", "COMMIT");
    }
  }

  /** Returns the GTID of the primary's next transaction, while it is the only origin. */
  private String predictGtid() throws SQLException {
    SortedMap<String, List<GtidSet.Interval>> executed =
        ReplicaSet.queryExecutedSet(primary).intervals();
    return executed.firstKey() + ":" + (executed.firstEntry().getValue().getLast().last() + 1);
  }
}
