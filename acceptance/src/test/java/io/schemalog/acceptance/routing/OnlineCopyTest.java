package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.control.CopyMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements that would block a large table's writes. Plain MySQL gives the expected results. */
@RequiresTool({ExternalTool.MYSQL_SERVER, ExternalTool.PERCONA_TOOLKIT})
final class OnlineCopyTest {
  @TempDir private static Path directory;
  private static CopyFixture shard;

  @BeforeAll
  static void startShard() throws Exception {
    shard =
        new CopyFixture(
            directory,
            "SET sql_mode = ALLOW_INVALID_DATES, GLOBAL innodb_file_per_table = ON",
            """
            CREATE TABLE mixed (code VARBINARY(4), id INT AUTO_INCREMENT, `größe` INT, day DATE,
              name VARCHAR(9) CHARACTER SET latin1, unused INT DEFAULT 3, twice INT AS (unused * 2) STORED,
              PRIMARY KEY (code, id), UNIQUE KEY (id), CONSTRAINT positive CHECK (unused > 0), CHECK (unused <> -1))
            """,
            "INSERT mixed (code, id, `größe`, day, name) SELECT CHAR(n % 256, 92, 39), n, n, '2021-02-28', CONCAT('é', n) FROM number",
            "DELETE FROM mixed WHERE id = " + CopyFixture.ROW_COUNT,
            "CREATE TABLE price (id INT PRIMARY KEY, amount DECIMAL(9, 2), tag VARCHAR(9) COLLATE utf8mb4_bin UNIQUE)",
            "INSERT price SELECT n, n, CONCAT('a', n) FROM number",
            "CREATE TABLE stock (id INT PRIMARY KEY, count INT)",
            "CREATE TABLE parent LIKE stock",
            "CREATE TABLE audited LIKE stock",
            "CREATE TABLE routed LIKE stock",
            "CREATE TABLE small LIKE stock",
            "CREATE TABLE slow (id INT PRIMARY KEY, weight INT)",
            "INSERT slow SELECT n, 10000000 FROM number WHERE n <= 150",
            "CREATE TABLE keyless (id INT, count INT)",
            "INSERT stock SELECT n, n FROM number",
            "INSERT parent SELECT * FROM stock",
            "INSERT audited SELECT * FROM stock",
            "INSERT routed SELECT * FROM stock",
            "INSERT keyless SELECT * FROM stock",
            "CREATE TABLE child (id INT PRIMARY KEY, CONSTRAINT link FOREIGN KEY (id) REFERENCES parent (id))",
            "CREATE TRIGGER audit BEFORE INSERT ON audited FOR EACH ROW SET NEW.count = 1",
            "CREATE TABLE dated (id INT PRIMARY KEY, paid DATETIME NOT NULL DEFAULT '0000-00-00')");
  }

  @AfterAll
  static void stopShard() {
    shard.close();
  }

  @AfterEach
  void requireCleanup() throws Exception {
    shard.waitUntilClean();
  }

  @Test
  void copyEqualsTheStatementAndIsOneChangeThatCanBeReverted() throws Exception {
    String sql =
        "ALTER TABLE mixed MODIFY id BIGINT AUTO_INCREMENT, CHANGE `größe` size BIGINT, MODIFY name VARCHAR(9) CHARACTER SET utf8mb4, ADD note INT DEFAULT 7";
    String definition = shard.queryRows("SHOW CREATE TABLE mixed").getFirst();
    shard.fleet.executeDirectly(
        "CREATE DATABASE plain",
        "USE plain",
        definition.substring(definition.indexOf("CREATE TABLE")),
        "INSERT mixed (code, id, `größe`, day, name) SELECT code, id, `größe`, day, name FROM orders.mixed",
        sql);

    CommandResult rollout =
        shard.runRollout(sql, "--allow-breaking", "--postpone-cut-over", "--wait");
    String id = rollout.requireSuccess().strip();
    shard.fleet.executeDirectly(
        "ALTER TABLE mixed AUTO_INCREMENT = 90000",
        "ALTER TABLE plain.mixed AUTO_INCREMENT = 90000");
    shard.fleet.runCommand("rollout", "resume", id, "--cut-over", "--wait").requireSuccess();

    assertThat(rollout.errors()).contains("copying: table mixed").doesNotContain("blocking");
    assertThat(shard.queryRows("SHOW CREATE TABLE mixed"))
        .isEqualTo(shard.queryRows("SHOW CREATE TABLE plain.mixed"));
    String rows = "SELECT HEX(code), id, size, day, name, unused, twice, note FROM %s ORDER BY id";
    assertThat(shard.queryRows(rows.formatted("mixed")))
        .isEqualTo(shard.queryRows(rows.formatted("plain.mixed")));
    String events =
        shard
            .fleet
            .runCommand("stream", "--from", "earliest", "--until", "now", "--tables", "mixed")
            .requireSuccess();
    assertThat(events.lines().filter(event -> event.contains("MODIFY"))).hasSize(1);
    assertThat(events).doesNotContain("\"after\":{\"code\"", "schemalog_", "RENAME");

    CommandResult revert = shard.fleet.runCommand("rollout", "revert", id, "--wait");
    assertThat(revert.errors()).contains("copying: table mixed");
    revert.requireSuccess();
    assertThat(shard.queryRows("SHOW CREATE TABLE mixed"))
        .containsExactly(definition.replace("=21001", "=90000"));
  }

  @Test
  void lostOrChangedValueFailsTheCopyAndNoWrite() throws Exception {
    String caseInsensitive = "ALTER TABLE price MODIFY tag VARCHAR(9) COLLATE utf8mb4_0900_ai_ci";
    String rounding = "ALTER TABLE price MODIFY amount DECIMAL(9, 1)";
    assertCopyFails("ALTER TABLE price MODIFY amount TINYINT", "Out of range value");
    shard.fleet.executeDirectly("INSERT price VALUES (-1, 0.25, 'A7')");
    assertCopyFails(caseInsensitive, "a row would be lost");
    assertCopyFails(
        rounding, "a value would be rounded, cut off or otherwise changed in column amount");
    shard.fleet.executeDirectly("DELETE FROM price WHERE id = -1");

    // After the verification, only the triggers can notice.
    assertLateWriteFailsCopy(caseInsensitive, "INSERT price VALUES (-2, 0, 'A7')", "Duplicate");
    assertLateWriteFailsCopy(
        "ALTER TABLE price MODIFY tag VARCHAR(6) COLLATE utf8mb4_bin",
        "INSERT price VALUES (-3, 0, 'too long')",
        "error 1265");
    assertLateWriteFailsCopy(rounding, "UPDATE price SET amount = 0.25 WHERE id = 5", "change");
    assertThat(
            shard.queryRows(
                "SELECT COUNT(*) FROM price WHERE amount = 0.25 OR tag IN ('a7', 'A7')"))
        .containsExactly("3");
  }

  @Test
  void reorderedSetKeepsItsMembers() throws Exception {
    shard.fleet.migrate("CREATE TABLE tagged (id INT PRIMARY KEY, tags SET('x', 'y', 'z'))");
    shard.fleet.executeDirectly("INSERT tagged SELECT n, n % 4 FROM number");
    String id = shard.startRollout("ALTER TABLE tagged MODIFY tags SET('y', 'x')", CopyMode.ONLINE);
    shard.waitForStatus(id, RolloutStatus.DONE);
    assertThat(shard.queryRows("SELECT tags FROM tagged WHERE id IN (1, 2, 3)"))
        .containsExactly("x", "y", "y,x");
  }

  @Test
  void statementWithoutAnOnlineCopyIsRefusedUnlessAllowed() throws Exception {
    String widening = "ALTER TABLE %s MODIFY count BIGINT";
    assertRefused(widening.formatted("parent"), "foreign key link of table child");
    assertRefused(widening.formatted("audited"), "the trigger audit");
    assertRefused(widening.formatted("keyless"), "needs a primary key");
    assertRefused("ALTER TABLE price MODIFY amount ENUM('2', '1')", "may convert column amount");
    shard.mysql.getPrimary().execute("SET GLOBAL log_bin_trust_function_creators = OFF");
    assertRefused("ALTER TABLE number MODIFY n BIGINT", "log_bin_trust_function_creators=ON");

    // The revert of a small table's copy has the note of its rollout.
    CommandResult small = shard.runRollout(widening.formatted("small"), "--wait");
    assertThat(small.errors()).contains("blocking: MySQL copies table small");
    CommandResult revert =
        shard.fleet.runCommand("rollout", "revert", small.requireSuccess().strip(), "--dry-run");
    assertThat(revert.requireSuccess() + revert.errors()).contains("blocking: MySQL copies");
    shard.mysql.getPrimary().execute(CopyFixture.TRUST_SETTING);

    shard.runRollout(widening.formatted("keyless"), "--allow-blocking", "--wait").requireSuccess();
    shard.fleet.migrate(widening.formatted("audited") + ", LOCK=SHARED");
  }

  @Test
  void blockingCopyIsNotRepeatedBehindAnOpenTransaction() throws Exception {
    // The hashes take over a second, after which the statement counts as long.
    String sql = "ALTER TABLE slow ADD hash CHAR(128) AS (SHA2(REPEAT('x', weight), 512)) STORED";
    try (Connection _ = shard.openTransaction("READ COMMITTED", "SELECT * FROM slow")) {
      long alterCount = queryStatus("Com_alter_table");
      long lockCount = queryStatus("Com_lock_tables");
      String id = shard.startRollout(sql, CopyMode.ONLINE);
      waitUntil(() ->
          queryStatus("Com_lock_tables") >= lockCount + 2
              || queryStatus("Com_alter_table") > alterCount + 1);
      assertThat(queryStatus("Com_alter_table")).isEqualTo(alterCount + 1);
      shard.cancelRollout(id);
    }
  }

  @Test
  void copyWaitsForTransactionsAndCanBePausedAndCancelled() throws Exception {
    String sql = "ALTER TABLE stock MODIFY count BIGINT";
    String id = shard.startRollout(sql, CopyMode.POSTPONED);
    shard.waitForStatus(id, RolloutStatus.PAUSED);
    try (Connection _ = shard.openTransaction("READ COMMITTED", "SELECT * FROM stock LIMIT 1")) {
      shard.cancelRollout(id);
      assertThat(shard.queryRows("SHOW TRIGGERS LIKE 'stock'")).hasSize(3);
    }
    shard.waitUntilClean();

    try (Connection older = shard.openTransaction("REPEATABLE READ", "SELECT * FROM small")) {
      id = shard.startRollout(sql, CopyMode.ONLINE);
      shard.waitForDetail(id, "the cut-over of table stock waits for the transaction");
      shard.pauseRollout(id);
      assertThat(TestCluster.queryRows(older, "SELECT COUNT(*) FROM stock"))
          .containsExactly("" + CopyFixture.ROW_COUNT);
    }
    // TRUNCATE runs no trigger, so the verified copy is outdated.
    shard.fleet.executeDirectly("TRUNCATE stock", "INSERT stock VALUES (1, 1)");
    shard.resumeRollout(id);
    shard.waitForStatus(id, RolloutStatus.DONE);
    assertThat(shard.queryRows("SELECT COUNT(*) FROM stock")).containsExactly("1");
    assertThat(shard.queryRows("SHOW CREATE TABLE stock").getFirst()).contains("`count` bigint");
  }

  @Test
  void clientNeedsItsOwnPrivilegeForACopy() throws SQLException {
    String sql = "ALTER TABLE routed MODIFY count BIGINT";
    try (Connection unprivileged = shard.fleet.connect("orders")) {
      assertThatThrownBy(() -> execute(unprivileged, sql)).hasMessageContaining("denied");
    }
    assertThatThrownBy(() -> shard.fleet.migrate("ALTER TABLE parent MODIFY count BIGINT"))
        .hasMessageContaining("add LOCK=SHARED");
    long renameCount = queryStatus("Com_rename_table");

    shard.fleet.migrate(sql, "ALTER TABLE routed ADD note INT");

    assertThat(queryStatus("Com_rename_table")).isGreaterThan(renameCount);
    assertThat(shard.queryRows("SHOW CREATE TABLE routed").getFirst())
        .contains("`count` bigint", "`note` int");
  }

  /** A file that plain MySQL executes passes its check and its rollout. */
  @Test
  void fileRunsUnderItsOwnSettings() throws Exception {
    String id =
        shard.startRollout(
            """
            SET sql_mode = '', foreign_key_checks = 0;
            ALTER TABLE dated ADD parent_id INT;
            ALTER TABLE dated ADD FOREIGN KEY (parent_id) REFERENCES child (id), ALGORITHM=INPLACE, LOCK=NONE;
            """,
            CopyMode.ONLINE);
    shard.waitForStatus(id, RolloutStatus.DONE);
  }

  private static long queryStatus(String name) throws SQLException {
    try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      return session.queryStatus(name);
    }
  }

  @Test
  void copyKeepsAnOldName() throws Exception {
    shard.fleet.migrate("CREATE TABLE renamed (id INT PRIMARY KEY, count INT)");
    shard.fleet.executeDirectly("INSERT renamed SELECT n, n FROM number");

    CommandResult rollout =
        shard.runRollout(
            "ALTER TABLE renamed CHANGE count total BIGINT", "--keep-old-names", "--wait");

    rollout.requireSuccess();
    assertThat(rollout.errors()).contains("copying: table renamed");
    try (Connection connection = shard.fleet.connect("orders")) {
      assertThat(
              SessionPair.executeText(connection, "SELECT count, total FROM renamed WHERE id = 5"))
          .isEqualTo("[count, total][5, 5]");
    }
  }

  private static void assertRefused(String sql, String expectedCause) {
    assertThatThrownBy(() -> shard.startRollout(sql, CopyMode.ONLINE))
        .hasMessageContainingAll(expectedCause, "--allow-blocking");
  }

  private static void assertCopyFails(String sql, String expectedCause) throws Exception {
    assertFailure(shard.startRollout(sql, CopyMode.ONLINE), expectedCause);
  }

  private static void assertLateWriteFailsCopy(String sql, String write, String expectedCause)
      throws Exception {
    String id = shard.startRollout(sql, CopyMode.POSTPONED);
    shard.waitForStatus(id, RolloutStatus.PAUSED);
    assertThat(shard.getReport(id).nextSteps().getFirst().arguments()).contains("--cut-over");
    try (Connection connection = shard.fleet.connect("orders")) {
      assertThat(execute(connection, write)).isOne();
    }
    shard.resumeRollout(id);
    assertFailure(id, expectedCause);
  }

  private static void assertFailure(String id, String expectedCause) throws Exception {
    assertThat(shard.waitUntilStopped(id).error())
        .hasMessageContainingAll("the table is unchanged", expectedCause);
    shard.waitUntilClean();
    shard.cancelRollout(id);
  }
}
