package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica whose binary log differs from the primary's is distrusted only if its tables may
 * differ.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlDivergenceTest extends FollowedShardFixture {
  @Test
  void ddlThatWasAppliedSeparatelyMayBeSkipped() throws Exception {
    shard.startCluster();
    String sql = "ALTER TABLE shop.item ADD note INT, ADD KEY (name)";
    shard.executeOnReplicas(
        "STOP REPLICA", "SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", sql);
    String skipped = shard.execute(sql);
    shard.executeOnReplicas("SET gtid_next = '" + skipped + "'", "BEGIN", "COMMIT");
    shard.executeOnReplicas("START REPLICA");

    shard.waitUntilSaved();
    assertThat(shard.getStatus().servers()).allMatch(server -> server.problem() == null);
  }

  @Test
  void errantDdlThatKeepsAllValuesIsNoFork() throws Exception {
    shard.startCluster();
    String sql = "ALTER TABLE shop.item MODIFY name VARCHAR(30)";
    commitErrantAndInject(replica, "REPAIR TABLE shop.item");
    commitErrantAndInject(replica, sql);
    shard.execute(sql);
    shard.waitUntilSaved();

    switchPrimary(replica);

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void unreplicatedWriteOfAFormerPrimaryIsDetected() throws Exception {
    shard.startCluster();
    shard.executeOnReplicas("STOP REPLICA IO_THREAD");
    String lost = shard.execute("INSERT item VALUES (1, 'lost')");
    shard.waitForStatus(status -> status.pendingGtids().equals(lost));
    primary.execute("SET GLOBAL super_read_only = ON");

    shard.mysql.promote(replica);
    otherReplica.replicateFrom(replica);
    replica.execute("SET gtid_next = '" + lost + "'", "BEGIN", "COMMIT");
    primary.replicateFrom(replica);

    waitUntilRebuildIsRequested(lost);
  }

  @Test
  void errantWriteIsRememberedAfterItsPurge() throws Exception {
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");
    replica.execute("SET GLOBAL super_read_only = OFF", "INSERT shop.item VALUES (1, 'errant')");
    String errant =
        ReplicaSet.queryExecutedSet(replica)
            .subtract(ReplicaSet.queryExecutedSet(primary))
            .toString();
    // The poll that confirms this write also shows the errant one.
    assertThat(writeAndAwaitOutcome().problem()).isNull();

    purgeBinaryLog(replica);

    waitUntilRebuildIsRequested(errant);
  }

  @Test
  void rowThatWasAppliedWithOtherLabelsIsDetected() throws Exception {
    shard.execute("ALTER TABLE item MODIFY name ENUM('new', 'paid')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    String sql = "ALTER TABLE shop.item MODIFY name ENUM('new', 'refunded', 'paid')";
    commitErrantAndInject(replica, sql);
    String misapplied = shard.execute("INSERT item VALUES (1, 'paid')");
    shard.execute(sql);

    waitUntilRebuildIsRequested(misapplied);
  }

  @Test
  void rowThatPrecededASeparatelyAddedColumnIsDetected() throws Exception {
    shard.startCluster();
    String sql = "ALTER TABLE shop.item ADD total INT";
    skipOnReplica(sql);
    String misapplied = shard.execute("INSERT item VALUES (1, 'one', 100)");
    shard.mysql.waitForReplicas();
    replica.execute("SET sql_log_bin = 0", sql);

    waitUntilRebuildIsRequested(misapplied);
  }

  @Test
  void valueThatALossyConversionHasTruncatedIsDetected() throws Exception {
    replica.execute(
        "SET GLOBAL super_read_only = OFF, replica_type_conversions = 'ALL_LOSSY'",
        "SET sql_log_bin = 0",
        "ALTER TABLE shop.item MODIFY name VARCHAR(3)");
    shard.startCluster();
    shard.execute("INSERT item VALUES (1, 'tea')");

    waitUntilRebuildIsRequested(shard.execute("INSERT item VALUES (2, 'coffee')"));
  }

  @Test
  void changesOfATableThatIsRenamedBeforeTheirComparisonAreDetected() throws Exception {
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    String errant = commitErrantAndInject(otherReplica, "UPDATE shop.item SET name = 'errant'");
    String skipped = skipOnReplica("TRUNCATE item");
    shard.execute("RENAME TABLE item TO product");
    shard.mysql.waitForReplicas();

    shard.run("cluster", "up").requireSuccess();

    waitUntilRebuildIsRequested(errant);
    waitUntilRebuildIsRequested(skipped);
  }

  @Test
  void separatelyComputedDefaultIsDetected() throws Exception {
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.startCluster();
    shard.mysql.waitForReplicas();

    waitUntilRebuildIsRequested(
        commitErrantAndInject(replica, "ALTER TABLE shop.item ADD at DATETIME(6) DEFAULT NOW(6)"));
  }

  @Test
  @Timeout(240)
  void replicaThatRepeatedSkippedDdlIsNoFork() throws Exception {
    shard.startCluster();
    String sql = "ALTER TABLE shop.item ADD note INT INVISIBLE, ADD KEY (name)";
    skipOnReplica(sql);
    shard.waitUntilSaved();
    GtidSet injected = GtidSet.parse(commitErrantAndInject(replica, sql));
    assertThat(
            shard
                .waitForStatus(status ->
                    status.problem() != null
                        || GtidSet.parse(status.savedGtids()).containsAll(injected))
                .state())
        .isNotEqualTo(SourceStatus.State.STOPPED);

    switchPrimary(replica);

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP total, ADD total INT",
        "DROP previous, RENAME COLUMN total TO previous, ADD total INT",
        "CHANGE total previous INT AFTER name, CHANGE previous total INT AFTER previous"
      })
  void skippedReplacementOfAColumnIsDetected(String clauses) throws Exception {
    shard.execute(
        "ALTER TABLE item ADD previous INT, ADD total INT",
        "INSERT item VALUES (1, 'one', 50, 100)");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");

    String skipped = skipOnReplica("ALTER TABLE item " + clauses);

    shard.waitUntilSaved();
    waitUntilRebuildIsRequested(skipped);
  }

  @Test
  void skippedReplacementOfAColumnInTwoStatementsIsDetected() throws Exception {
    shard.execute("ALTER TABLE item ADD total INT", "INSERT item VALUES (1, 'one', 100)");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    otherReplica.execute("STOP REPLICA");

    String skipped = skipOnReplica("ALTER TABLE item DROP total");
    skipOnReplica("ALTER TABLE item ADD total INT");

    shard.waitUntilSaved();
    waitUntilRebuildIsRequested(skipped);
  }

  @Test
  void separatelyAppliedRenameAndDropAreNoFork() throws Exception {
    shard.execute("ALTER TABLE item ADD total INT");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    String sql = "ALTER TABLE shop.item RENAME COLUMN name TO title, DROP total";
    replica.execute("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", sql);
    otherReplica.execute("STOP REPLICA");
    skipOnReplica(sql);
    shard.waitUntilSaved();
    otherReplica.execute("START REPLICA");

    switchPrimary(replica);

    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }

  @Test
  void failoverDirectlyAfterSeparatelyAppliedDdlIsNoFork() throws Exception {
    shard.startCluster();
    String sql = "ALTER TABLE shop.item ADD KEY (name)";
    shard.executeOnReplicas(
        "STOP REPLICA", "SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", sql);
    otherReplica.execute("SET gtid_next = '" + skipOnReplica(sql) + "'", "BEGIN", "COMMIT");
    shard.waitUntilSaved();

    primary.kill();
    shard.mysql.promote(replica);
    otherReplica.replicateFrom(replica);

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  @Test
  void textInAnotherCharacterSetIsDetectedBeforeThePrimarysConversion() throws Exception {
    shard.execute("ALTER TABLE item MODIFY name TEXT CHARSET latin1");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    replica.execute(
        "SET GLOBAL super_read_only = OFF",
        "ALTER TABLE shop.item MODIFY name TEXT CHARSET utf8mb4");
    shard.execute("RENAME TABLE item TO product", "INSERT product VALUES (1, 'tea')");

    waitUntilRebuildIsRequested(shard.execute("INSERT product VALUES (2, 'café')"));
  }

  @Test
  void rowsThatUseNoLateLabelOrColumnNeedNoRebuild() throws Exception {
    shard.execute("ALTER TABLE item MODIFY name ENUM('new', 'paid')");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    String sql = "ALTER TABLE shop.item MODIFY name ENUM('new', 'paid', 'refunded'), ADD total INT";
    skipOnReplica(sql);
    shard.execute("INSERT item VALUES (1, 'paid', NULL)");
    shard.mysql.waitForReplicas();
    replica.execute("SET sql_log_bin = 0", sql);

    waitUntilCompared();

    shard.waitForStatus(
        status -> status.servers().stream().allMatch(server -> server.problem() == null));
  }

  @Test
  void injectedMemoryTruncationIsNoFork() throws Exception {
    shard.execute("CREATE TABLE cart (id INT PRIMARY KEY) ENGINE = MEMORY");
    shard.mysql.waitForReplicas();
    replica.restart();
    commitErrantAndInject(replica, "SELECT * FROM shop.cart");
    shard.startCluster();

    switchPrimary(replica);

    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }

  @Test
  void eitherServerMayHaveTheEmptyTransactionForMaintenance() throws Exception {
    shard.startCluster();
    shard.executeOnReplicas("STOP REPLICA", "SET GLOBAL super_read_only = OFF");
    String first = "SET gtid_next = '" + new UUID(7, 7) + ":1'";
    String second = "SET gtid_next = '" + new UUID(7, 7) + ":2'";
    primary.execute(first, "OPTIMIZE TABLE shop.item");
    shard.executeOnReplicas(first, "BEGIN", "COMMIT");
    primary.execute(second, "BEGIN", "COMMIT");
    // The replicas log the statement as one that they have received from another server.
    shard.executeOnReplicas(
        "SET original_commit_timestamp = 1", second, "OPTIMIZE TABLE shop.item");
    shard.executeOnReplicas("START REPLICA");

    assertThat(writeAndAwaitOutcome().problem()).isNull();
  }

  private String skipOnReplica(String sql) throws SQLException {
    replica.execute("STOP REPLICA", "SET GLOBAL super_read_only = OFF");
    String gtid = shard.execute(sql);
    replica.execute("SET gtid_next = '" + gtid + "'", "BEGIN", "COMMIT");
    replica.execute("START REPLICA");
    return gtid;
  }
}
