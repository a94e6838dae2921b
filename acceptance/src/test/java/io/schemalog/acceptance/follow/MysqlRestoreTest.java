package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.workload.mysql.ReplicaSet;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores after which the server has all saved GTIDs, and has purged the one that differs. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlRestoreTest extends FollowedShardFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reuseInAnUnobservedProcessStopsTheShard(boolean purgesBeforeRestart) throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    String reused = startAndSaveRow();
    shard.executeOnReplicas("STOP REPLICA");
    primary.execute("SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT LOCK");
    primary.restart();
    shard.waitForStatus(status -> status.servers().getFirst().role().equals("down"));
    // A file's creation time has whole seconds.
    long downSecond = Instant.now().getEpochSecond();
    FollowedShard.waitUntil(() -> Instant.now().getEpochSecond() > downSecond);
    primary.execute(
        primary.queryVersion().getLogResetStatement() + " TO 100",
        "SET GLOBAL gtid_purged = '" + dumped + "'",
        "INSERT shop.item VALUES (2, 'reused')");
    if (purgesBeforeRestart) {
      purgeBinaryLog(primary);
    }
    primary.restart();
    if (!purgesBeforeRestart) {
      purgeBinaryLog(primary);
    }
    shard.executeOnReplicas("START REPLICA");
    primary.execute("SET sql_log_bin = 0", "ALTER USER schemalog ACCOUNT UNLOCK");

    assertStopsAtNextWrite(reused);
  }

  @Test
  void reuseBeforeARestartDuringAnOutageStopsTheShard() throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    String reused = startAndSaveRow();
    shard.run("cluster", "down").requireSuccess();
    shard.executeOnReplicas("STOP REPLICA");
    resetServer(primary, dumped, "TRUNCATE shop.item");
    shard.execute("INSERT item VALUES (1, 'reused')");
    primary.restart();
    primary.execute("PURGE BINARY LOGS TO 'binlog.000002'");
    shard.executeOnReplicas("START REPLICA");
    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite(reused);
  }

  @Test
  void restoredReplicaThatHasSkippedATransactionStopsTheShard() throws Exception {
    GtidSet dumped = ReplicaSet.queryExecutedSet(primary);
    String skipped = startAndSaveRow();
    shard.run("cluster", "down").requireSuccess();
    resetServer(replica, dumped, "TRUNCATE shop.item");
    replica.execute("SET gtid_next = '" + skipped + "'", "BEGIN", "COMMIT");
    purgeBinaryLog(replica);
    switchPrimary(replica);
    shard.run("cluster", "up").requireSuccess();

    assertStopsAtNextWrite(skipped);
  }

  /** Returns the row's GTID. */
  private String startAndSaveRow() throws Exception {
    shard.startCluster();
    String gtid = shard.execute("INSERT item VALUES (1, 'saved')");
    shard.waitUntilSaved();
    waitUntilCompared();
    return gtid;
  }

  private void assertStopsAtNextWrite(String lastUnprovenGtid) throws Exception {
    assertThat(writeAndAwaitOutcome().problem())
        .contains(lastUnprovenGtid.replace(":", ":1-"), "a fork cannot be excluded");
  }
}
