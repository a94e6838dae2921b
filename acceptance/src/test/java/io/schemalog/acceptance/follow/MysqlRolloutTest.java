package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ManualShell;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Rollouts and reverts on one MySQL shard. Each test has its own tables. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlRolloutTest {
  private FollowedShard shard;

  @BeforeAll
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory);
    shard.execute(
        """
        CREATE TABLE purchase (n INT, item_id INT, total DECIMAL(8,2), code VARCHAR(8), old_id INT,
          doubled INT AS (n * 2), KEY ((n + 1)), FOREIGN KEY (item_id) REFERENCES item (id),
          CONSTRAINT old FOREIGN KEY (old_id) REFERENCES item (id), CONSTRAINT positive CHECK (total > 0))
        """);
    FollowedShard.grantRollouts(shard.mysql);
    shard.startCluster();
  }

  @AfterAll
  void stopShard() {
    shard.close();
  }

  @Test
  void documentedCommandsWork(@TempDir Path directory) throws Exception {
    String page =
        Files.readString(Path.of(System.getProperty("schemalog.home"), "docs/mysql-rollouts.md"));
    String[] blocks = page.split("```(sql|sh)?\n", -1);
    Files.createSymbolicLink(directory.resolve(".schemalog"), shard.cluster);
    shard.execute("REVOKE ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON shop.* FROM schemalog");
    assertRefused(
        blocks[1].replaceFirst("(?s) ON .*", " ON `shop`.* TO `schemalog`@`%`"),
        "CREATE TABLE t (n INT)");
    shard.execute(blocks[1].replace("orders", "shop"));

    CommandResult result =
        ManualShell.create(directory, JavaCommand.createSchemalogCommand("$@")).run(blocks[3]);

    assertThat(result.requireSuccess()).contains("nothing was changed", "saved on 1 of 1 shards");
    assertThat(readDefinitions().get("item")).doesNotContain("note");
  }

  @Test
  void refusalsNameTheirCause() throws Exception {
    String rename = "ALTER TABLE item RENAME COLUMN name TO title";
    assertRefused("--keep-old-names is not supported", rename, "--keep-old-names");
    assertRefused("--require-unused-for is not supported", rename, "--require-unused-for", "1s");
    assertRefused("pass --allow-breaking", rename);
    assertRefused("mysql.extra, which is not in database shop", "CREATE TABLE mysql.extra (n INT)");
    assertRefused("CREATE TABLE ... SELECT", "CREATE TABLE copy SELECT * FROM item");
    assertRefused("not in database shop", "ALTER TABLE item EXCHANGE PARTITION p WITH TABLE a.b");
    assertRefused("temporary tables", "CREATE TEMPORARY TABLE scratch (n INT)");
    assertThat(runStart(rename, "--dry-run").output())
        .contains("unknown: all queries")
        .doesNotContain("last used");
  }

  @Test
  void failedStatementStopsTheScriptAndResumeRepeatsNothing() throws Exception {
    createTable("CREATE TABLE tag (n INT, m INT)", "INSERT INTO tag VALUES (1, 1), (1, 2)");
    createTable("CREATE TABLE part (n INT) PARTITION BY HASH (n) PARTITIONS 2");
    String partition = "ALTER TABLE part ADD PARTITION PARTITIONS 1";
    String comment =
        "CREATE TABLE shop.later (n INT COMMENT 'é ? {d 1} \\\\ ''x'''  ) /* kept */ ENGINE=InnoDB";
    CommandResult result =
        runStart(
            partition + "; DROP TABLE IF EXISTS absent; ALTER TABLE tag ADD UNIQUE (n); " + comment,
            "--allow-breaking");
    assertThat(result.errors()).contains("failed", "line 1: MySQL error 1062: Duplicate entry '1'");
    assertThat(readDefinitions()).doesNotContainKey("later");

    shard.execute("DELETE FROM tag WHERE m = 2");
    String id = result.output().strip();
    shard.run("rollout", "resume", id, "--wait").requireSuccess();

    assertThat(readDefinitions().get("part")).contains("PARTITIONS 3");
    List<JsonNode> history = shard.runForJson("history", "--shard", "0", "--json");
    assertThat(history.subList(history.size() - 3, history.size()))
        .allMatch(change -> change.get("rollout").asText().equals(id))
        .allMatch(change -> change.get("gtid").asText().matches("[0-9a-f-]{36}:\\d+"))
        .extracting(change -> change.get("ddl").asText())
        .containsExactly(partition, "ALTER TABLE tag ADD UNIQUE (n)", comment);
    assertThat(shard.run("rollout", "revert", id, "--wait").errors())
        .contains("partitions and storage options of table part are not restored", "done");
  }

  @Test
  void statementWaitsForAMetadataLockWithoutBlockingQueriesAndCanBeCancelled() throws Exception {
    createTable("CREATE TABLE busy (n INT PRIMARY KEY)");
    LocalMysql primary = shard.mysql.getPrimary();
    try (MysqlSession holder = new MysqlSession(primary);
        MysqlSession application = new MysqlSession(primary)) {
      holder.execute("BEGIN");
      holder.execute("SELECT * FROM shop.busy");
      // A query that stays queued behind the statement fails.
      application.execute("SET lock_wait_timeout = 5");
      String cancelled = startWithoutWaiting("ALTER TABLE busy ADD cancelled INT");
      FollowedShard.waitUntil(() -> {
        application.execute("REPLACE INTO shop.busy VALUES (1)");
        return showRollout(cancelled).contains("holds a metadata lock");
      });
      assertThat(showRollout(cancelled)).contains("rollout pause").doesNotContain("replica");
      shard.run("rollout", "cancel", cancelled).requireSuccess();
      String id = startWithoutWaiting("ALTER TABLE busy ADD added INT");
      FollowedShard.waitUntil(() -> showRollout(id).contains("holds a metadata lock"));

      holder.execute("COMMIT");
      shard.run("rollout", "resume", id, "--wait");
      assertThat(showRollout(id)).contains(id + " done");
    }
    assertThat(readDefinitions().get("busy")).contains("added").doesNotContain("cancelled");
  }

  @Test
  void statementIsPendingUntilAReplicaHasItAndLagHoldsItBack() throws Exception {
    createTable("CREATE TABLE slow (n INT PRIMARY KEY)");
    shard.mysql.waitForReplicas();
    String id;
    try {
      for (LocalMysql replica : shard.mysql.getReplicas()) {
        ReplicaSet.setDelay(replica, 3_600);
      }
      shard.waitForStatus(status ->
          status.servers().stream().filter(server -> server.lagSeconds() == 3_600).count() == 2);
      id = startWithoutWaiting("ALTER TABLE slow ADD m INT", "--max-replica-lag", "1m");
      FollowedShard.waitUntil(() -> showRollout(id).contains("lags by 3600.0s"));
      assertThat(readDefinitions().get("slow")).doesNotContain("`m`");

      shard.run("rollout", "resume", id, "--max-replica-lag", "2h").requireSuccess();
      FollowedShard.waitUntil(() -> showRollout(id).contains("no MySQL replica has executed"));
      assertThat(readDefinitions().get("slow")).contains("`m`");
      assertThat(showRollout(id)).contains("saved on 0 of 1");

      ReplicaSet.setDelay(shard.mysql.getReplicas().getFirst(), 0);
      FollowedShard.waitUntil(() ->
          shard
              .run("rollout", "wait", id, "--timeout=0s")
              .errors()
              .contains("1 replica(s) have yet to apply it"));
    } finally {
      for (LocalMysql replica : shard.mysql.getReplicas()) {
        ReplicaSet.setDelay(replica, 0);
      }
    }
    shard.run("rollout", "wait", id).requireSuccess();
    assertThat(showRollout(id)).contains(id + " done");
  }

  @Test
  void revertRestoresWhatOnlyMysqlHas() throws Exception {
    shard.waitUntilSaved();
    Map<String, String> original = readDefinitions();
    for (String script :
        List.of(
            """
            CREATE TABLE vendor (id INT PRIMARY KEY);
            CREATE TABLE address (n INT, FOREIGN KEY (n) REFERENCES vendor (id));
            ALTER TABLE purchase ADD vendor_id INT, ADD FOREIGN KEY (vendor_id) REFERENCES vendor (id);
            ALTER TABLE purchase ADD tripled INT AS (n * 3) STORED;
            ALTER TABLE purchase ADD KEY by_code (code), ALGORITHM=INPLACE, LOCK=NONE;
            ALTER TABLE purchase DROP FOREIGN KEY old, DROP CHECK positive, ADD CHECK (n > 0);
            """,
            "RENAME TABLE item TO article, purchase TO sale",
            "ALTER TABLE item RENAME COLUMN id TO item_id",
            "ALTER TABLE purchase RENAME COLUMN item_id TO article_id, RENAME TO sale",
            "ALTER TABLE purchase DROP doubled, DROP KEY functional_index, MODIFY code TEXT FIRST",
            "DROP TABLE purchase; DROP TABLE item")) {
      String id = runStart(script, "--allow-breaking").requireSuccess().strip();
      assertThat(readDefinitions()).as(script).isNotEqualTo(original);
      shard.run("rollout", "revert", id, "--wait").requireSuccess();
      assertThat(readDefinitions()).as(script).isEqualTo(original);
    }
  }

  @Test
  void revertDiscardsNoValueUnlessThatIsAllowed() throws Exception {
    createTable(
        "CREATE TABLE price (amount DECIMAL(8,2), code VARCHAR(2), at DATETIME, n INT)",
        "INSERT INTO price VALUES (1.25, 'ab', '2027-01-01', 1)");
    String original = readDefinitions().get("price");
    String id =
        runStart(
                """
                CREATE TABLE fresh (n INT);
                ALTER TABLE price MODIFY amount DECIMAL(10,4), MODIFY code VARCHAR(9),
                  MODIFY at DATETIME(3), ADD label VARCHAR(9) DEFAULT 'é', ADD note TEXT,
                  ADD big BIGINT DEFAULT 9007199254740993, ADD ratio FLOAT DEFAULT 0.1,
                  ADD flags BIT(3) DEFAULT 5, ADD raw VARBINARY(3) DEFAULT 0xFF,
                  ADD made TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3), ADD size ENUM('s', 'm') NOT NULL
                """,
                "--allow-breaking")
            .requireSuccess()
            .strip();
    shard.execute("CREATE TABLE saved SELECT * FROM price", "INSERT INTO fresh VALUES (1)");
    assertThat(shard.run("rollout", "revert", id).errors())
        .contains("The rows of table fresh would be discarded")
        .doesNotContain("column price");
    shard.execute("DELETE FROM fresh");
    for (String assignment :
        List.of(
            "amount = 1.255",
            "code = 'ab '",
            "at = '2027-01-01 00:00:00.5'",
            "label = 'É'",
            "note = ''",
            "big = big - 1")) {
      shard.execute("UPDATE price SET " + assignment);
      assertThat(shard.run("rollout", "revert", id).errors())
          .contains("column price." + assignment.split(" ", -1)[0] + " would be discarded");
      shard.execute("DELETE FROM price", "INSERT INTO price SELECT * FROM saved");
    }

    // The check before the revert cannot see this write, and the one under the lock does.
    try (MysqlSession writer = new MysqlSession(shard.mysql.getPrimary())) {
      writer.execute("BEGIN");
      writer.execute("UPDATE shop.price SET note = 'late'");
      String revertId = shard.run("rollout", "revert", id).requireSuccess().strip();
      FollowedShard.waitUntil(() -> showRollout(revertId).contains("holds a metadata lock"));
      writer.execute("COMMIT");
      FollowedShard.waitUntil(
          () -> showRollout(revertId).contains("price.note would be discarded"));
      shard.run("rollout", "cancel", revertId).requireSuccess();
    }
    shard.run("rollout", "revert", id, "--allow-breaking", "--wait").requireSuccess();
    assertThat(readDefinitions()).containsEntry("price", original).doesNotContainKey("fresh");
  }

  @Test
  void slowRevertIsRefusedUnderALockAndOtherwiseOutlastsAPauseUntilItIsKilled() throws Exception {
    createTable("CREATE TABLE heavy (weight INT, KEY slow ((" + FollowedShard.SLOW_HASH + ")))");
    String id = runStart("ALTER TABLE heavy DROP KEY slow, ADD n INT").requireSuccess().strip();
    // Indexing these rows takes minutes.
    shard.execute(
        "INSERT INTO heavy (weight) SELECT 1e7 FROM information_schema.collations, information_schema.character_sets");
    String changed = readDefinitions().get("heavy");

    CommandResult refused = shard.run("rollout", "revert", id, "--wait");
    assertThat(refused.errors()).contains("would have to lock the table for more than 2 s");
    shard.run("rollout", "cancel", refused.output().strip()).requireSuccess();

    String revertId =
        shard.run("rollout", "revert", id, "--allow-breaking").requireSuccess().strip();
    FollowedShard.waitUntil(() -> showRollout(revertId).contains("is executing ALTER TABLE"));
    CompletableFuture<CommandResult> pause =
        CompletableFuture.supplyAsync(() -> shard.run("rollout", "pause", revertId));
    FollowedShard.waitUntil(
        () -> showRollout(revertId).matches("(?s).* pausing: .*is executing.*"));
    killStatement();
    assertThat(pause.get().requireSuccess()).contains("paused: saved on 0 of 1");
    shard.run("rollout", "resume", revertId).requireSuccess();
    FollowedShard.waitUntil(() -> showRollout(revertId).contains("is executing ALTER TABLE"));
    killStatement();
    FollowedShard.waitUntil(() -> showRollout(revertId).contains("MySQL error 1317"));
    assertThat(readDefinitions()).containsEntry("heavy", changed);
  }

  @Test
  void revertThatNeedsSeveralStatementsOrMeetsALaterChangeIsRefused() throws Exception {
    createTable("CREATE TABLE blue (n INT)", "CREATE TABLE green (m INT)");
    String swap =
        "RENAME TABLE blue TO spare, green TO blue, spare TO green; CREATE INDEX k ON blue (m)";
    String id = runStart(swap, "--allow-breaking").requireSuccess().strip();
    assertThat(shard.run("rollout", "revert", id).errors())
        .contains("MySQL cannot apply these statements atomically", "DROP INDEX `k`; RENAME TABLE");

    id = runStart("ALTER TABLE green MODIFY n BIGINT").requireSuccess().strip();
    createTable("ALTER TABLE green MODIFY n DECIMAL(30,2)");
    assertThat(shard.run("rollout", "revert", id, "--allow-breaking").errors())
        .contains("column n of table green was changed again");
  }

  private void killStatement() throws SQLException {
    try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      session.execute(
          "KILL QUERY "
              + session.queryValue(
                  "SELECT id FROM information_schema.processlist WHERE info LIKE 'ALTER%'"));
    }
  }

  private void createTable(String... statements) throws SQLException {
    shard.execute(statements);
    shard.waitUntilSaved();
  }

  private void assertRefused(String message, String sql, String... options) {
    CommandResult result = runStart(sql, options);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errors()).contains(message);
  }

  private CommandResult runStart(String sql, String... options) {
    return shard.run(prepend(options, "rollout", "start", "--wait", "--sql", sql));
  }

  private String startWithoutWaiting(String sql, String... options) {
    return shard.run(prepend(options, "rollout", "start", "--sql", sql)).requireSuccess().strip();
  }

  private String showRollout(String id) {
    return shard.run("rollout", "show", id).requireSuccess();
  }

  private Map<String, String> readDefinitions() throws SQLException {
    return FollowedShard.readDefinitions(shard.mysql.getPrimary());
  }

  private static String[] prepend(String[] options, String... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of(options)).toArray(String[]::new);
  }
}
