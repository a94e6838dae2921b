package io.schemalog.acceptance.follow;

import static io.schemalog.acceptance.follow.FollowedShard.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rollouts and reverts that must leave no MySQL server half changed. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlRolloutSafetyTest {
  private FollowedShard shard;

  @BeforeAll
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory);
    FollowedShard.grantRollouts(shard.mysql);
    shard.startCluster();
  }

  @AfterAll
  void stopShard() {
    shard.close();
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "false, true, false",
    "false, true, true"
  })
  void statementOnAReplacedPrimaryIsKilledAndLeavesNoErrantTransaction(
      boolean killsLeader, boolean pausesPrimary, boolean refusesLogins) throws Exception {
    // Indexing these rows takes minutes. A copy notices a kill after each row.
    shard.execute(
        "CREATE TABLE heavy (weight INT)",
        "INSERT INTO heavy SELECT 1e7 FROM information_schema.collations, information_schema.character_sets");
    shard.mysql.waitForReplicas();
    shard.waitUntilSaved();
    LocalMysql former = shard.mysql.getPrimary();
    List<LocalMysql> replicas = shard.mysql.getReplicas();
    String sql = "ALTER TABLE heavy ADD KEY ((" + FollowedShard.SLOW_HASH + ")), ALGORITHM=COPY";
    String id = shard.run("rollout", "start", "--sql", sql).requireSuccess().strip();
    waitUntil(() -> isAltering(former));
    if (refusesLogins) {
      former.execute("SET sql_log_bin = 0", "ALTER USER " + ReplicaSet.USER + " ACCOUNT LOCK");
    }
    if (killsLeader) {
      killLeader();
      waitUntil(() -> showRollout(id).contains("is executing a statement of the rollout"));
    }

    for (LocalMysql replica : replicas) {
      replica.execute("STOP REPLICA IO_THREAD");
    }
    try {
      if (pausesPrimary) {
        MysqlFaultTest.sendSignal("STOP", former);
      }
      shard.mysql.promote(replicas.getFirst());
      shard.execute("DELETE FROM heavy");
      replicas.getLast().replicateFrom(replicas.getFirst());
      waitUntil(() -> !pausesPrimary || showRollout(id).contains(id + " done"));
    } finally {
      MysqlFaultTest.sendSignal("CONT", former);
    }
    // This waits for a running ALTER TABLE.
    former.execute("SET lock_wait_timeout = 30", "SET GLOBAL super_read_only = ON");

    waitUntil(() -> showRollout(id).contains(id + " done"));
    GtidSet errant =
        ReplicaSet.queryExecutedSet(former)
            .subtract(ReplicaSet.queryExecutedSet(replicas.getFirst()));
    assertThat(errant).isEqualTo(GtidSet.EMPTY);
    if (refusesLogins) {
      former.execute(
          "SET sql_log_bin = 0, GLOBAL super_read_only = OFF",
          "ALTER USER " + ReplicaSet.USER + " ACCOUNT UNLOCK");
    }
    former.replicateFrom(replicas.getFirst());
    shard.mysql.waitForReplicas();
    assertThat(FollowedShard.readDefinitions(former).get("heavy"))
        .containsOnlyOnce("functional_index");
    shard.execute("DROP TABLE heavy");
  }

  @Test
  void revertUnderATableLockRestoresAForeignKey() throws Exception {
    shard.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, item_id INT, parent_id INT,"
            + " CONSTRAINT a FOREIGN KEY (item_id) REFERENCES item (id),"
            + " CONSTRAINT b FOREIGN KEY (parent_id) REFERENCES line (id))");
    shard.waitUntilSaved();
    Map<String, String> original = FollowedShard.readDefinitions(shard.mysql.getPrimary());
    String id = runRollout("ALTER TABLE line DROP FOREIGN KEY a, DROP FOREIGN KEY b, ADD n INT");

    shard.run("rollout", "revert", id, "--wait").requireSuccess();

    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary())).isEqualTo(original);
  }

  @Test
  void revertIsRefusedBeforeItStartsIfARestoredTypeCannotHoldAValue() throws Exception {
    shard.execute(
        """
        CREATE TABLE narrow (n TINYINT, u INT UNSIGNED, d DECIMAL(4,2), e ENUM('a'), s SET('a'),
          raw VARBINARY(2), flags BIT(2), code CHAR(2), required INT NOT NULL)
        """,
        "INSERT INTO narrow VALUES (-128, 4294967295, -99.99, 'a', 'a', 'ab', 3, 'éé', 0)",
        "CREATE TABLE narrow_rows SELECT * FROM narrow");
    shard.waitUntilSaved();
    String id =
        runRollout(
            """
            ALTER TABLE narrow MODIFY n INT, MODIFY u BIGINT, MODIFY d DECIMAL(8,2),
              MODIFY e ENUM('a', 'b,''c'), MODIFY s SET('a', 'b'), MODIFY raw VARBINARY(9),
              MODIFY flags BIT(9), MODIFY code CHAR(9), MODIFY required INT
            """);
    for (String assignment :
        List.of(
            "n = 128",
            "u = -1",
            "d = 100",
            "e = 2",
            "s = 'a,b'",
            "raw = 'abc'",
            "flags = 4",
            "code = 'abc'",
            "required = NULL")) {
      shard.execute("UPDATE narrow SET " + assignment);
      CommandResult result = shard.run("rollout", "revert", id);
      assertThat(result.errors())
          .contains("column narrow." + assignment.split(" ", -1)[0] + " does not fit");
      assertThat(result.exitStatus()).isOne();
      shard.execute("DELETE FROM narrow", "INSERT INTO narrow SELECT * FROM narrow_rows");
    }
    shard.run("rollout", "revert", id, "--wait").requireSuccess();
  }

  @Test
  void statementThatAResynchronizationSkipsIsNeitherSavedNorReverted() throws Exception {
    shard.waitUntilSaved();
    long attachedIndex = shard.getStatus().attachedIndex();
    for (LocalMysql replica : shard.mysql.getReplicas()) {
      replica.execute("STOP REPLICA SQL_THREAD");
    }
    String id =
        shard
            .run("rollout", "start", "--sql", "CREATE TABLE skipped (n INT)")
            .requireSuccess()
            .strip();
    shard.waitForStatus(status -> status.pendingDdl() != null);
    try (NettyEventLoop loop =
        NettyEventLoop.start(ClusterDirectory.open(shard.cluster), Credential.ADMIN, "test")) {
      new ControlClient(loop).callLeader(0, new ControlRequest.Resynchronize(attachedIndex));
    }
    shard.waitForStatus(
        status -> status.state() == SourceStatus.State.ATTACHING && status.pendingDdl() == null);
    for (LocalMysql replica : shard.mysql.getReplicas()) {
      replica.execute("START REPLICA SQL_THREAD");
    }

    waitUntil(() -> !showRollout(id).contains(id + " running"));
    assertThat(showRollout(id)).contains(id + " failed", "its outcome is unknown");
    CommandResult revert = shard.run("rollout", "revert", id);
    assertThat(revert.errors()).contains("cannot revert", "its outcome is unknown");
    assertThat(revert.exitStatus()).isOne();
  }

  private void killLeader() {
    try (NettyEventLoop loop =
        NettyEventLoop.start(ClusterDirectory.open(shard.cluster), Credential.ADMIN, "test")) {
      shard.getNodes().kill(new ControlClient(loop).findLeader(0));
    }
  }

  private String runRollout(String sql) {
    return shard.run("rollout", "start", "--wait", "--sql", sql).requireSuccess().strip();
  }

  private String showRollout(String id) {
    return shard.run("rollout", "show", id).output();
  }

  private static boolean isAltering(LocalMysql server) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      return session.queryRows("SHOW PROCESSLIST").stream()
          .anyMatch(row -> row.contains("copy to tmp table"));
    }
  }
}
