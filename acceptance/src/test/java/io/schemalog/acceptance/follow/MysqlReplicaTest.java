package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica's GTID set counts only while it proves that the replica has the data. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlReplicaTest extends FollowedShardFixture {

  @Test
  void changeStaysPendingWhileTheOnlyReplicaMayLackIt() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");

    replica.execute("SET GLOBAL sync_binlog = 0");
    assertPending(shard.execute("ALTER TABLE item ADD unsynced INT"));
    replica.execute("SET GLOBAL sync_binlog = 1");
    shard.waitUntilSaved();

    replica.execute("STOP REPLICA");
    String dumped = shard.execute("INSERT item (id) VALUES (1)");
    replica.execute("SET GLOBAL gtid_purged = '+" + dumped + "'");
    assertPending(dumped);
    replica.execute(
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "INSERT shop.item (id) VALUES (1)",
        "START REPLICA");
    shard.waitUntilSaved();

    setIgnoredTables("shop.item");
    String filtered = shard.execute("ALTER TABLE item ADD filtered INT");
    assertPending(filtered);
    setIgnoredTables("");
    assertPending(filtered);
    otherReplica.execute("START REPLICA");
    shard.waitUntilSaved();
  }

  @Test
  void removedFilterOfAnotherDatabaseBlocksOnlyDdl() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    setFilter("REPLICATE_IGNORE_DB = (mysql)");
    GtidSet row = GtidSet.parse(shard.execute("INSERT item VALUES (1, 'one')"));
    String dropped = shard.execute("USE mysql", "ALTER TABLE shop.item ADD dropped INT");
    assertPending(dropped);

    setFilter("REPLICATE_IGNORE_DB = ()");

    shard.waitForStatus(status -> GtidSet.parse(status.savedGtids()).containsAll(row));
    assertPending(dropped);
    assertThat(shard.getStatus().servers())
        .map(server -> String.valueOf(server.problem()))
        .anyMatch(problem -> problem.contains(dropped + " under a replication filter"));
  }

  @Test
  void ddlThatARemovedFilterHasPassedIsSaved() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    setIgnoredTables("shop.absent");
    assertPending(shard.execute("INSERT item VALUES (1, 'one')", "ALTER TABLE item ADD note INT"));

    setIgnoredTables("");

    shard.waitUntilSaved();
    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.problem() == null));
  }

  @Test
  void filteredReplicaMayBePromotedAfterItIsRebuilt() throws Exception {
    shard.startCluster();
    String filtered = insertFilteredRow();
    shard.waitUntilSaved();
    waitUntilCompared();
    shard.run("cluster", "down").requireSuccess();
    purgeBinaryLog(replica);
    shard.run("cluster", "up").requireSuccess();
    waitUntilRebuildIsRequested(filtered);

    resetServer(
        replica, ReplicaSet.queryExecutedSet(primary), "INSERT shop.item VALUES (1, 'one')");
    replica.replicateFrom(primary);

    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.problem() == null));
    switchPrimary(replica);
    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }

  @Test
  void promotedReplicaThatFilteredASavedRowIsAFork() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    setIgnoredTables("shop.item");
    String filtered = shard.execute("INSERT item VALUES (1, 'one')");
    assertPending(filtered);
    setIgnoredTables("");
    otherReplica.execute("START REPLICA");
    shard.execute("INSERT item VALUES (2, 'two')");
    shard.waitUntilSaved();

    switchPrimary(replica);

    assertThat(shard.waitUntilStopped()).contains("has filtered", filtered);
    primary.kill();
    otherReplica.kill();
    assertStopRemains(replica);
  }

  @Test
  void promotedReplicaThatHasPurgedAFilteredRowIsAFork() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    setIgnoredTables("shop.item");
    String filtered = shard.execute("INSERT item VALUES (1, 'one')");
    assertPending(filtered);
    setIgnoredTables("");
    waitUntilRebuildIsRequested(filtered);
    purgeBinaryLog(replica);
    otherReplica.execute("START REPLICA");
    shard.execute("INSERT item VALUES (2, 'two')");
    shard.waitUntilSaved();

    switchPrimary(replica);

    assertThat(shard.waitUntilStopped()).contains("has filtered", filtered);
  }

  @Test
  void filterBetweenTwoPollsIsDetected() throws Exception {
    shard.startCluster();
    shard.waitUntilSaved();

    for (NodeName server : NodeName.serversOf(0)) {
      shard.getNodes().pause(server);
    }
    String filtered = insertFilteredRow();
    for (NodeName server : NodeName.serversOf(0)) {
      shard.getNodes().resume(server);
    }
    shard.waitUntilSaved();

    waitUntilRebuildIsRequested(filtered);
  }

  @Test
  void skippedRowOfATransactionIsDetected() throws Exception {
    for (LocalMysql server : List.of(primary, otherReplica)) {
      server.execute(
          "SET GLOBAL super_read_only = OFF",
          "SET sql_log_bin = 0",
          "INSERT shop.item VALUES (1, 'one')");
    }
    shard.startCluster();
    replica.execute("STOP REPLICA", "SET GLOBAL replica_exec_mode = IDEMPOTENT");
    shard.execute("INSERT item VALUES (2, 'two')");
    String skipped = shard.execute("UPDATE item SET name = 'renamed'");
    shard.waitUntilSaved();
    replica.execute("START REPLICA");
    shard.mysql.waitForReplicas();
    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.missingCount() == 0));
    replica.execute("SET GLOBAL replica_exec_mode = STRICT");

    waitUntilRebuildIsRequested(skipped);
  }

  @Test
  void emptyTransactionDoesNotRepairAnErrantWrite() throws Exception {
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    String deleted = commitErrantAndInject(replica, "DELETE FROM shop.item");
    commitErrantAndInject(otherReplica, "OPTIMIZE TABLE shop.item");
    commitErrantAndInject(otherReplica, "CREATE INDEX report ON shop.item (name)");
    shard.waitUntilSaved();

    waitUntilRebuildIsRequested(deleted);
  }

  @Test
  void injectedErrantWriteDelaysNoSavingAndIsAForkAfterAPromotion() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    String inserted = commitErrantAndInject(replica, "INSERT shop.item VALUES (1, 'errant')");
    commitErrantAndInject(replica, "FLUSH PRIVILEGES");
    shard.execute("INSERT item VALUES (2, 'two')");
    shard.waitUntilSaved();
    otherReplica.execute("START REPLICA");

    switchPrimary(replica);

    assertThat(shard.waitUntilStopped()).contains("fork", inserted);
  }

  @Test
  void otherRowImagesNeedNoRebuild() throws Exception {
    shard.startCluster();
    shard.execute(
        "CREATE TABLE note (id INT PRIMARY KEY, body JSON, tag SET('a'), size ENUM('s'), data LONGBLOB, KEY ((id + 1)))",
        "INSERT note VALUES (1, JSON_ARRAY(REPEAT('x', 99), 1), 'a', 's', 'x'), (2, JSON_ARRAY(REPEAT('x', 99), 1), NULL, NULL, REPEAT('x', 2000000))",
        "SET binlog_row_value_options = PARTIAL_JSON",
        "UPDATE note SET body = JSON_SET(body, '$[1]', 2), tag = ''",
        "SET binlog_transaction_compression = ON",
        "UPDATE note SET id = id + 2",
        "CREATE TABLE copy SELECT id FROM note");
    shard.mysql.waitForReplicas();
    replica.execute("SET GLOBAL binlog_row_metadata = MINIMAL");
    shard.execute("DELETE FROM note");
    shard.mysql.waitForReplicas();
    replica.execute("SET GLOBAL binlog_row_metadata = FULL");

    waitUntilCompared();

    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.problem() == null));
  }

  @Test
  void promotedReplicaThatWasNeverComparedIsCheckedForAFork() throws Exception {
    shard.startCluster();
    replica.execute("STOP REPLICA", "SET GLOBAL replica_exec_mode = IDEMPOTENT");
    shard.waitForStatus(
        status -> status.servers().stream().anyMatch(server -> server.role().equals("detached")));
    String skipped = shard.execute("INSERT item VALUES (1, 'one')");
    replica.execute("SET gtid_next = '" + skipped + "'", "BEGIN", "COMMIT");
    replica.execute("START REPLICA");
    shard.execute("INSERT item VALUES (2, 'two')");
    shard.waitUntilSaved();

    switchPrimary(replica);
    shard.waitUntilStopped();
    assertThat(shard.getStatus().problem()).contains("has filtered", skipped);
  }

  @Test
  void filterOfALaggingReplicaDuringAnOutageIsDetected() throws Exception {
    replica.execute("STOP REPLICA SQL_THREAD");
    shard.startCluster();
    String filtered = shard.execute("INSERT item VALUES (1, 'one')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    setIgnoredTables("shop.item");
    shard.mysql.waitForReplicas();
    setIgnoredTables("");
    shard.run("cluster", "up").requireSuccess();
    waitUntilRebuildIsRequested(filtered);
  }

  @Test
  void unusedFilterNeedsNoRebuild() throws Exception {
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    purgeBinaryLog(primary);
    setIgnoredTables("shop.item");
    shard.run("cluster", "up").requireSuccess();
    shard.waitUntilSaved();

    setIgnoredTables("");

    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.problem() == null));
  }

  @Test
  void filterDuringAnOutageIsDetected() throws Exception {
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    setIgnoredTables("shop.item");
    String filtered =
        shard.execute(
            "CREATE TABLE payment (id INT PRIMARY KEY)",
            "SET binlog_transaction_compression = ON",
            "BEGIN",
            "INSERT payment VALUES (1)",
            "INSERT item VALUES (1, 'one')",
            "COMMIT");
    shard.mysql.waitForReplicas();
    setIgnoredTables("");
    shard.run("cluster", "up").requireSuccess();

    shard.waitUntilSaved();
    waitUntilRebuildIsRequested(filtered);
  }

  @Test
  void primaryWhoseReceiverRunsIsFollowed() throws Exception {
    shard.startCluster();
    primary.execute("SET GLOBAL super_read_only = ON");
    replica.execute("SET GLOBAL read_only = OFF");
    otherReplica.replicateFrom(replica);
    replica.execute("INSERT shop.item VALUES (1, 'one')");
    String executed = ReplicaSet.queryExecutedSet(replica).toString();

    shard.waitForStatus(status -> status.savedGtids().equals(executed));

    assertThat(shard.getStatus().servers().get(1).role()).isEqualTo("primary");
  }

  private String insertFilteredRow() throws SQLException {
    setIgnoredTables("shop.item");
    String gtid = shard.execute("INSERT item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    setIgnoredTables("");
    return gtid;
  }

  private void setIgnoredTables(String tables) throws SQLException {
    setFilter("REPLICATE_IGNORE_TABLE = (" + tables + ")");
  }

  private void setFilter(String filter) throws SQLException {
    replica.execute(
        "STOP REPLICA SQL_THREAD",
        "CHANGE REPLICATION FILTER " + filter,
        "START REPLICA SQL_THREAD");
  }

  private void assertPending(String gtid) throws SQLException {
    assertPending(gtid, replica);
  }
}
