package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.MysqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A rollout's check and statements use the settings and the stored objects of the MySQL primary.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlServerCheckTest {
  private FollowedShard shard;

  @BeforeAll
  void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory, "--default-time-zone=+09:00");
    FollowedShard.grantRollouts(shard.mysql);
    shard.execute("CREATE DATABASE plain", "CREATE DATABASE reports");
    shard.startCluster();
  }

  @AfterAll
  void stopShard() {
    shard.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          s1 | sql_mode = DEFAULT | ALTER TABLE s1 ADD c DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP | ROUND(TIMESTAMPDIFF(MINUTE, c, NOW()) / 60)
          s2 | sql_mode = DEFAULT | ALTER TABLE s2 ADD c TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00' | c
          s3 | sql_mode = DEFAULT | ALTER TABLE s3 MODIFY paid TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00' COMMENT 'same default' | paid
          s4 | sql_mode = DEFAULT | SET time_zone = '+00:00'; ALTER TABLE s4 ADD c TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00' | c
          s5 | sql_mode = '' | ALTER TABLE s5 ADD c DATE NOT NULL DEFAULT '0000-00-00' | CONCAT(c)
          s6 | sql_mode = 'TIME_TRUNCATE_FRACTIONAL' | ALTER TABLE s6 ADD c TIME DEFAULT '10:00:00.9' | c
          s7 | explicit_defaults_for_timestamp = OFF | ALTER TABLE s7 ADD c TIMESTAMP DEFAULT CURRENT_TIMESTAMP | id
          s8 | explicit_defaults_for_timestamp = OFF | SET explicit_defaults_for_timestamp = 1; ALTER TABLE s8 ADD c TIMESTAMP | c
          s9 | default_collation_for_utf8mb4 = utf8mb4_general_ci | ALTER TABLE s9 MODIFY name VARCHAR(40) CHARSET utf8mb4 | id
          """)
  void rolloutGivesTheResultOfPlainMysql(
      String table, String setting, String script, String expression) throws Exception {
    String create =
        "CREATE TABLE %s (id INT KEY, name VARCHAR(20) COLLATE utf8mb4_general_ci UNIQUE, paid TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00')"
            .formatted(table);
    String insert = "INSERT " + table + " (id) VALUES (1)";
    shard.execute(create, insert, "USE plain", create, insert, "SET GLOBAL " + setting);
    try {
      shard.execute(("USE plain; " + script).split("; "));
      shard.waitUntilSaved();
      runRollout(script).requireSuccess();
    } finally {
      resetSetting(setting);
    }

    for (String query :
        List.of("SELECT " + expression + " FROM %s.%s", "SHOW CREATE TABLE %s.%s")) {
      assertThat(queryRows(query.formatted("shop", table)))
          .isEqualTo(queryRows(query.formatted("plain", table)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          default_collation_for_utf8mb4 = utf8mb4_general_ci ; MODIFY name VARCHAR(40) CHARSET utf8mb4 ; changes which values of column b.name are equal
          explicit_defaults_for_timestamp = OFF ; MODIFY paid TIMESTAMP DEFAULT '2020-01-01 09:00:00' ; narrows column b.paid to NOT NULL
          sql_mode = DEFAULT ; ALTER paid SET DEFAULT '2020-01-01 00:00:00' ; changes the default
          sql_mode = 'ANSI' ; ADD c TEXT AS (name || 'x') ; has PIPES_AS_CONCAT
          """)
  void checkUsesTheSettings(String setting, String clause, String reason) throws Exception {
    shard.execute(
        "CREATE TABLE IF NOT EXISTS b (id INT KEY, name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, paid TIMESTAMP NULL DEFAULT '2020-01-01 09:00:00')",
        "SET GLOBAL " + setting);
    try {
      shard.waitUntilSaved();
      assertThat(runRollout("ALTER TABLE b " + clause).errors()).contains(reason);
    } finally {
      resetSetting(setting);
    }
  }

  @Test
  void revertConvertsTimesInTheTimeZoneOfItsRollout() throws Exception {
    shard.execute(
        "CREATE TABLE z (paid TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00')", "INSERT z VALUES ()");
    shard.waitUntilSaved();

    String id =
        runRollout("ALTER TABLE z MODIFY paid DATETIME", "--allow-breaking")
            .requireSuccess()
            .strip();
    assertThat(queryRows("SELECT CONCAT(paid) FROM shop.z"))
        .containsExactly(List.of("2020-01-01 03:00:00"));

    shard.run("rollout", "revert", id, "--allow-breaking", "--wait").requireSuccess();
    assertThat(queryRows("SELECT CONCAT(paid) FROM shop.z"))
        .containsExactly(List.of("2020-01-01 03:00:00"));
    assertThat(queryRows("SHOW CREATE TABLE shop.z").toString())
        .contains("timestamp NULL DEFAULT '2020-01-01 03:00:00'");
  }

  @ParameterizedTest
  @CsvSource({"plain_file, id", "checked_file, 'id CHECK (id NOT LIKE 1)'"})
  void diffReadsAFileAsItsRolloutDid(String table, String key, @TempDir Path directory)
      throws Exception {
    String sql =
        "CREATE TABLE %s (%s, due TIMESTAMP NULL DEFAULT '2020-01-01 03:00:00');"
            .formatted(table, key.replaceFirst("id", "id INT KEY"));
    Path file = Files.writeString(directory.resolve("migration.sql"), sql);
    runRollout(sql).requireSuccess();

    assertThat(shard.run("schema", "diff", "--file", file.toString()).requireSuccess())
        .contains("item")
        .doesNotContain(table);
  }

  @Test
  void repairFillsRowsInTheServersTimeZone(@TempDir Path directory) throws Exception {
    shard.execute("CREATE TABLE repaired (id INT KEY)", "INSERT repaired VALUES (1)");
    shard.waitUntilSaved();
    Path file =
        Files.writeString(
            directory.resolve("dump.sql"),
            "SET time_zone = '+00:00'; CREATE TABLE repaired (id INT KEY, created DATETIME DEFAULT CURRENT_TIMESTAMP, due TIMESTAMP NULL DEFAULT '2020-01-01 00:00:00');");
    String script =
        shard.run("schema", "diff", "--file", file.toString(), "--repair").requireSuccess();

    shard.execute(script.replaceAll("(?m)^--.*\\n", "").strip().split(";\\s*"));

    assertThat(
            queryRows(
                "SELECT ABS(TIMESTAMPDIFF(HOUR, created, NOW())), CONCAT(due) FROM shop.repaired"))
        .containsExactly(List.of("0", "2020-01-01 09:00:00"));
  }

  @Test
  void checkNamesTheObjectsThatUseAColumn() throws Exception {
    shard.execute(
        "CREATE TABLE seller (id INT KEY, phone TEXT)",
        "CREATE TABLE seller_log (id INT, phone TEXT)",
        "CREATE TRIGGER log_seller AFTER INSERT ON seller FOR EACH ROW INSERT seller_log VALUES (NEW.id, NEW.phone)",
        "CREATE VIEW contacts AS SELECT phone FROM seller",
        "CREATE VIEW ids AS SELECT id FROM seller",
        "CREATE PROCEDURE reports.list_phones() PREPARE s FROM 'SELECT phone FROM shop.seller'",
        "CREATE PROCEDURE reports.list_own() SELECT phone FROM seller",
        "CREATE EVENT clear_phones ON SCHEDULE EVERY 1 YEAR DISABLE DO UPDATE seller SET phone = NULL");
    shard.waitUntilSaved();

    assertThat(runRollout("ALTER TABLE seller RENAME COLUMN phone TO telephone").errors())
        .contains(
            "trigger log_seller",
            "view contacts",
            "procedure reports.list_phones",
            "event clear_phones")
        .doesNotContain("view ids", "list_own", "GRANT");
    assertThat(runRollout("ALTER TABLE seller_log ADD note TEXT").errors())
        .contains(
            "changes the column positions of table seller_log, which the trigger log_seller uses");
    runRollout("ALTER TABLE seller ADD note TEXT").requireSuccess();
  }

  @Test
  void resumedRolloutChecksTheObjectsCreatedMeanwhile() throws Exception {
    shard.execute("CREATE TABLE coupon (id INT KEY, code TEXT, FULLTEXT (code))");
    shard.waitUntilSaved();
    CommandResult failed = runRollout("ALTER TABLE coupon ADD note TEXT, ALGORITHM=INSTANT");
    assertThat(failed.errors()).contains("INSTANT");
    String id = failed.output().strip();
    shard.execute(
        "ALTER TABLE coupon DROP INDEX code",
        "ALTER TABLE coupon FORCE",
        "CREATE TRIGGER issue_coupon AFTER INSERT ON item FOR EACH ROW INSERT coupon VALUES (1, '')");
    try {
      shard.waitUntilSaved();
      assertThat(shard.run("rollout", "resume", id, "--wait").errors())
          .contains("column positions of table coupon, which the trigger issue_coupon uses");
      assertThat(queryRows("SHOW COLUMNS FROM shop.coupon")).hasSize(2);
    } finally {
      shard.execute("DROP TRIGGER issue_coupon");
    }
    shard.run("rollout", "resume", id, "--wait").requireSuccess();
    assertThat(queryRows("SHOW COLUMNS FROM shop.coupon")).hasSize(3);
  }

  @Test
  void revertThatRemovesANameNeedsToSeeAllObjects() throws Exception {
    shard.execute("CREATE TABLE invoice (id INT KEY)");
    shard.waitUntilSaved();
    String id = runRollout("ALTER TABLE invoice ADD fee INT").requireSuccess().strip();
    shard.execute(
        "CREATE VIEW reports.fees AS SELECT fee FROM shop.invoice",
        "REVOKE TRIGGER ON *.* FROM schemalog");
    try {
      assertThat(shard.run("rollout", "revert", id).errors()).contains("GRANT TRIGGER ON *.* TO");
    } finally {
      shard.execute("GRANT TRIGGER ON *.* TO schemalog");
    }
    try {
      assertThat(shard.run("rollout", "revert", id).errors())
          .contains("GRANT SELECT ON `reports`.* TO");
    } finally {
      shard.execute("GRANT SELECT ON reports.* TO schemalog");
    }
    assertThat(shard.run("rollout", "revert", id).errors())
        .contains("removes column invoice.fee, which the view reports.fees uses");

    shard.execute("DROP VIEW reports.fees");
    shard.run("rollout", "revert", id, "--wait").requireSuccess();
  }

  @Test
  void documentedGrantsLetAChecksumStatementPass() throws Exception {
    shard.execute(
        "CREATE DATABASE percona",
        "CREATE TABLE percona.checksums (chunk INT KEY, row_count INT)",
        "SET binlog_format = STATEMENT",
        "REPLACE INTO percona.checksums SELECT 1, COUNT(*) FROM shop.item");
    shard.waitUntilSaved();

    assertThat(shard.getStatus().problem()).isNullOrEmpty();
  }

  private void resetSetting(String setting) throws SQLException {
    shard.execute("SET GLOBAL " + setting.replaceFirst("=.*", "= DEFAULT"));
  }

  private List<List<String>> queryRows(String sql) throws SQLException {
    try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      session.execute("SET time_zone = @@GLOBAL.time_zone");
      return session.queryRows(sql);
    }
  }

  private CommandResult runRollout(String... sqlAndOptions) {
    return shard.run(
        Stream.concat(Stream.of("rollout", "start", "--wait", "--sql"), Stream.of(sqlAndOptions))
            .toArray(String[]::new));
  }
}
