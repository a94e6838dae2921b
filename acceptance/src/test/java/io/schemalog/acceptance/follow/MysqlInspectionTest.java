package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.MysqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rollouts and reverts ask the MySQL primary for what the history lacks. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlInspectionTest {
  private static final String RANGES =
      "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN (20))";

  private FollowedShard shard;
  private int blockerCount;

  @BeforeAll
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory, "--innodb-file-per-table=ON");
    FollowedShard.grantRollouts(shard.mysql);
    shard.startCluster();
  }

  @AfterAll
  void stopShard() {
    shard.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          s1 | COMMENT ''          | PARTITION BY HASH (ID) PARTITIONS 2 | REMOVE PARTITIONING  | the partitioning
          s2 | PARTITION BY KEY () | ADD PARTITION PARTITIONS 2          | COALESCE PARTITION 2 | the partition count
          s3 | COMMENT ''          | AUTO_INCREMENT = 1000               | AUTO_INCREMENT = 1   | the AUTO_INCREMENT value
          s4 | COMMENT ''          | ROW_FORMAT = compact                | ROW_FORMAT = DEFAULT | the option ROW_FORMAT
          s5 | COMMENT ''          | PARTITION BY LIST (id) (PARTITION p VALUES IN (2 * 5)) | PARTITION BY LIST (id) (PARTITION p VALUES IN (2)) | partition p
          """)
  void auditFindsUndoneStorage(
      String table, String options, String clause, String undo, String part) throws Exception {
    createTable(table + " (id INT AUTO_INCREMENT PRIMARY KEY) " + options);
    String alter = "ALTER TABLE " + table + " ";
    String id = runUntilFailure(alter + clause);
    shard.execute(alter + undo);

    assertThat(shard.run("rollout", "resume", id, "--wait").errors())
        .contains("other DDL has changed " + part + " of table " + table);
    shard.execute(alter + clause);
    shard.run("rollout", "resume", id, "--wait").requireSuccess();
  }

  @Test
  void auditFindsAnUndoThatNoReplicaHasExecuted() throws Exception {
    createTable("payment (id INT AUTO_INCREMENT PRIMARY KEY, code INT)");
    String id = runUntilFailure("ALTER TABLE payment ADD KEY by_code (code), AUTO_INCREMENT = 9");
    // The first audit fails, so that the later ones have no statement to save.
    shard.execute("ALTER TABLE payment AUTO_INCREMENT = 1");
    assertThat(shard.run("rollout", "resume", id, "--wait").exitStatus()).isOne();
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    try {
      shard.execute("ALTER TABLE payment DROP KEY by_code, AUTO_INCREMENT = 9");
      assertThat(shard.run("rollout", "resume", id, "--wait").errors())
          .contains("other DDL has changed index by_code");
      shard.execute("ALTER TABLE payment ADD KEY by_code (code), ADD unrelated INT");
      assertThat(shard.run("rollout", "resume", id, "--wait").errors())
          .contains("other DDL has changed column unrelated", "no replica has executed");
      shard.execute("ALTER TABLE payment DROP unrelated");
      shard.run("rollout", "resume", id, "--wait").requireSuccess();
    } finally {
      shard.executeOnReplicas("START REPLICA SQL_THREAD");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          h1 | FULLTEXT f (c)                   | DROP KEY f, ADD FULLTEXT f (c) WITH PARSER ngram, ALGORITHM = COPY | DROP KEY f
          h2 | g INT AS (NOT n BETWEEN 1 AND 5) | MODIFY g INT AS ((NOT n) BETWEEN 1 AND 5) | DROP g
          h3 | g DOUBLE AS (CAST(n AS REAL))    | MODIFY g DOUBLE AS (CAST(n AS FLOAT))     | DROP g
          """)
  void revertWritesOnlyADefinitionThatMysqlHad(
      String table, String element, String unlogged, String clause) throws Exception {
    createTable(table + " (n INT, c TEXT, " + element + ")");
    String alter = "ALTER TABLE " + table + " ";
    shard
        .run("rollout", "revert", runRollout(alter + clause).requireSuccess().strip(), "--wait")
        .requireSuccess();

    // This leaves the history as release 0.4.0 recorded such a table.
    shard.execute("SET sql_log_bin = 0", alter + unlogged);
    String expected = FollowedShard.readDefinitions(shard.mysql.getPrimary()).get(table);

    shard
        .run("rollout", "revert", runRollout(alter + clause).requireSuccess().strip(), "--wait")
        .requireSuccess();

    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary()))
        .containsEntry(table, expected);
  }

  @Test
  void auditAcceptsARewrittenExpressionWhileTheReplicasLag() throws Exception {
    createTable("memo (id INT AUTO_INCREMENT PRIMARY KEY, s TEXT, g INT AS (s NOT LIKE 'a%'))");
    createTable("latch (id INT AUTO_INCREMENT PRIMARY KEY)");
    String id = runUntilFailure("ALTER TABLE memo ADD n INT; ALTER TABLE latch AUTO_INCREMENT = 9");
    shard.execute("ALTER TABLE latch AUTO_INCREMENT = 1");
    assertThat(shard.run("rollout", "resume", id, "--wait").exitStatus()).isOne();
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    try {
      shard.execute("ALTER TABLE latch AUTO_INCREMENT = 9");
      shard.run("rollout", "resume", id, "--wait").requireSuccess();
    } finally {
      shard.executeOnReplicas("START REPLICA SQL_THREAD");
    }
  }

  @Test
  void auditFindsAnUnsavedSwapOfEqualTables() throws Exception {
    createTable("blue (id INT AUTO_INCREMENT PRIMARY KEY)");
    createTable("green LIKE blue");
    createTable("gate LIKE blue");
    String swap = "RENAME TABLE blue TO spare, green TO blue, spare TO green";
    String id = runUntilFailure(swap + "; ALTER TABLE gate AUTO_INCREMENT = 9");
    shard.execute("ALTER TABLE gate AUTO_INCREMENT = 1");
    assertThat(shard.run("rollout", "resume", id, "--wait").exitStatus()).isOne();
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    try {
      shard.execute("ALTER TABLE gate AUTO_INCREMENT = 9", swap, "INSERT blue VALUES (1)");
      assertThat(shard.run("rollout", "resume", id, "--wait").errors())
          .containsPattern("other DDL has changed table (blue|green)");

      shard.execute(swap);
      shard.run("rollout", "resume", id, "--wait").requireSuccess();
    } finally {
      shard.executeOnReplicas("START REPLICA SQL_THREAD");
    }
  }

  @Test
  void revertRestoresClausesThatTheHistoryOmits() throws Exception {
    createTable("ledger (id INT COLUMN_FORMAT FIXED, KEY (id) USING BTREE) " + RANGES);
    createTable(
        "tree (id INT KEY, up INT, FOREIGN KEY (up) REFERENCES tree (id) ON DELETE RESTRICT) TABLESPACE innodb_system");
    Map<String, String> expected = FollowedShard.readDefinitions(shard.mysql.getPrimary());

    String id = runRollout("DROP TABLE ledger, tree").requireSuccess().strip();
    shard.run("rollout", "revert", id, "--wait").requireSuccess();

    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          u1 | n INT                      | MODIFY n INT COLUMN_FORMAT FIXED
          u2 | n INT COLUMN_FORMAT FIXED  | CHANGE n m INT, ADD note INT
          u3 | n INT, KEY (n) USING BTREE | DROP KEY n, ADD KEY (n)
          """)
  void revertRestoresAClauseThatOnlyTheTextShows(String table, String elements, String clause)
      throws Exception {
    createTable(table + " (" + elements + ")");
    String expected = FollowedShard.readDefinitions(shard.mysql.getPrimary()).get(table);
    String id = runRollout("ALTER TABLE " + table + " " + clause).requireSuccess().strip();

    shard.run("rollout", "revert", id, "--wait").requireSuccess();
    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary()))
        .containsEntry(table, expected);
  }

  @Test
  void repairLeavesATableWithUnsavedDdlAlone(@TempDir Path directory) throws Exception {
    createTable("tariff (rate DECIMAL(10,2))");
    createTable("fee LIKE tariff");
    Path file =
        Files.writeString(
            directory.resolve("schema.sql"),
            "CREATE TABLE tariff (rate DECIMAL(12,4)); CREATE TABLE fee LIKE tariff;");
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    try {
      shard.execute("ALTER TABLE tariff MODIFY rate DECIMAL(14,6)");
      shard.waitForStatus(status -> !status.pendingGtids().isEmpty());

      assertThat(
              shard.run("schema", "diff", "--file", file.toString(), "--repair").requireSuccess())
          .contains("ALTER TABLE `fee`", "not repaired in table tariff: the MySQL primary")
          .doesNotContain("ALTER TABLE `tariff`");
    } finally {
      shard.executeOnReplicas("START REPLICA SQL_THREAD");
    }
  }

  @Test
  void repairAddsNoImplicitTimestampAttributes(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("schema.sql"), "CREATE TABLE visit (at TIMESTAMP NOT NULL);");
    shard.waitUntilSaved();
    String script =
        shard.run("schema", "diff", "--file", file.toString(), "--repair").requireSuccess();

    shard
        .mysql
        .getPrimary()
        .execute(("SET explicit_defaults_for_timestamp = OFF;\n" + script).split(";\n"));

    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary()).get("visit"))
        .doesNotContain("CURRENT_TIMESTAMP");
  }

  @Test
  void ddlThatIsUnsavedAtTheStartDoesNotPreventTheRevert() throws Exception {
    createTable("stock (quantity SMALLINT)");
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    shard.execute("ALTER TABLE stock MODIFY quantity INT");
    CommandResult start =
        shard.run("rollout", "start", "--sql", "ALTER TABLE stock MODIFY quantity BIGINT");
    shard.executeOnReplicas("START REPLICA SQL_THREAD");
    String id = start.requireSuccess().strip();
    FollowedShard.waitUntil(() -> shard.run("rollout", "show", id).output().contains(id + " done"));

    shard.run("rollout", "revert", id, "--wait").requireSuccess();
  }

  @Test
  void refusesAnInstantStatementThatBreaksAForeignKey() throws Exception {
    createTable("account (id INT KEY, spare INT)");
    createTable("charge (payer INT, FOREIGN KEY (payer) REFERENCES account (id))");
    String alter = "ALTER TABLE account DROP spare, RENAME COLUMN id TO number";
    Map<String, String> expected = FollowedShard.readDefinitions(shard.mysql.getPrimary());
    assertThat(runRollout("ALTER TABLE account COMMENT 'first'; " + alter).errors())
        .contains("MySQL breaks the foreign key that references account.id");
    assertThat(FollowedShard.readDefinitions(shard.mysql.getPrimary())).isEqualTo(expected);

    runRollout(alter + ", ALGORITHM = INPLACE").requireSuccess();
    shard.execute("INSERT account VALUES (1)", "INSERT charge VALUES (1)");
  }

  @Test
  void refusesARevertThatBreaksAChildThatTheAccountCannotSee() throws Exception {
    createTable("buyer (id INT KEY, code INT UNIQUE)");
    shard.execute(
        "CREATE DATABASE billing",
        "CREATE TABLE billing.bill (n INT, FOREIGN KEY (n) REFERENCES shop.buyer (id))");
    String script = "ALTER TABLE buyer ADD note INT; ALTER TABLE buyer RENAME COLUMN ";
    String id = runRollout(script + "code TO number").requireSuccess().strip();
    shard.run("rollout", "revert", id, "--wait").requireSuccess();

    id = runRollout(script + "id TO number").requireSuccess().strip();
    assertThat(shard.run("rollout", "revert", id, "--wait").errors())
        .contains("cannot revert", "references buyer.number");
    shard.execute("INSERT buyer (number) VALUES (1)", "INSERT billing.bill VALUES (1)");
  }

  @Test
  void combinedRenamePassesItsCheckDuringABackup() throws Exception {
    createTable("parcel (id INT KEY)");
    try (MysqlSession backup = new MysqlSession(shard.mysql.getPrimary())) {
      backup.execute("LOCK INSTANCE FOR BACKUP");
      shard
          .run(
              "rollout",
              "start",
              "--dry-run",
              "--allow-breaking",
              "--sql",
              "ALTER TABLE parcel RENAME COLUMN id TO number, ADD note INT")
          .requireSuccess();
    }
  }

  @Test
  void revertNamesTheRowsOfADroppedPartition() throws Exception {
    createTable("sale (id INT) " + RANGES);
    String id = runRollout("ALTER TABLE sale DROP PARTITION p0").requireSuccess().strip();
    assertThat(shard.run("rollout", "revert", id).requireSuccess())
        .contains("the rows of table sale", "DROP PARTITION")
        .doesNotContain("no change on any shard");
  }

  @Test
  void checkNamesTheCostOnAPartitionedTable() throws Exception {
    createTable("event (id INT, n INT) " + RANGES);
    assertThat(
            shard
                .run(
                    "rollout",
                    "start",
                    "--dry-run",
                    "--sql",
                    "ALTER TABLE event ADD g INT AS (n * 2), ADD KEY (n)")
                .requireSuccess())
        .contains("blocking: ");
  }

  /** Saves {@code sql} in a rollout that then fails, and removes the cause of that failure. */
  private String runUntilFailure(String sql) throws SQLException {
    String blocker = "blocker" + blockerCount++;
    createTable(blocker + " SELECT 1 AS n UNION ALL SELECT 1");
    CommandResult result = runRollout(sql + "; ALTER TABLE " + blocker + " ADD UNIQUE (n)");
    assertThat(result.errors()).contains("Duplicate entry");
    shard.execute("DELETE FROM " + blocker);
    return result.output().strip();
  }

  private CommandResult runRollout(String sql) {
    return shard.run("rollout", "start", "--wait", "--allow-breaking", "--sql", sql);
  }

  private void createTable(String definition) throws SQLException {
    shard.execute("CREATE TABLE " + definition);
    shard.waitUntilSaved();
  }
}
