package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that changes rows without events gives an exact mirror, or is marked. */
@ExtendWith(MysqlExtension.class)
final class UnloggedRowsTest {
  private static final String SALES =
      "SET time_zone = '+09:00'; CREATE TABLE t (id INT KEY, n INT, v TEXT, at TIMESTAMP, day DATE AS (CAST(at AS DATE)) STORED);"
          + " INSERT t (id, at) VALUES (1, '2026-01-02 03:00:00'); SET time_zone = '+00:00'; ";
  private static final String CODES =
      "CREATE TABLE t (c CHAR(6), n INT, g BIGINT AS (CRC32(c) + n) STORED) CHARSET latin1; INSERT t (c, n) VALUES ('é', 1); ";
  private static final String ONE_ROW = "CREATE TABLE t (n INT); INSERT t VALUES (1); ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (n INT) PARTITION BY LIST (n) (PARTITION p VALUES IN (1, 2)); INSERT t VALUES (1), (2); ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION p VALUES IN (1))",
        SALES + "ALTER TABLE t MODIFY n BIGINT",
        SALES + "ALTER TABLE t ALGORITHM = COPY",
        SALES + "SET old_alter_table = ON; ALTER TABLE t ADD m INT",
        SALES + "ALTER TABLE t ADD FULLTEXT (v); OPTIMIZE TABLE t",
        CODES + "ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4",
        CODES
            + "SET sql_mode = 'STRICT_ALL_TABLES,PAD_CHAR_TO_FULL_LENGTH'; ALTER TABLE t ALGORITHM = COPY",
        "CREATE TABLE t (n INT, g TEXT AS (CONCAT(n)), h INT AS (LENGTH(g))); INSERT t (n) VALUES (1); ALTER TABLE t MODIFY n BIGINT, ALGORITHM = COPY; ALTER TABLE t MODIFY n INT UNSIGNED; ALTER TABLE t MODIFY n INT ZEROFILL",
        "SET div_precision_increment = 20; CREATE TABLE t (n INT, g TEXT AS (n / 3) STORED); INSERT t (n) VALUES (1); SET div_precision_increment = 4; ALTER TABLE t ALGORITHM = COPY",
        "CREATE TABLE t (c DOUBLE(12,5)); INSERT t VALUES (1.23456); ALTER TABLE t MODIFY c DOUBLE(12,2); DELETE FROM t",
        "CREATE TABLE t (c CHAR(6) CHARSET latin1); INSERT t VALUES ('ab'); ALTER TABLE t MODIFY c BINARY(6)",
        "CREATE TABLE t (c CHAR(6)); INSERT t VALUES ('ab'); SET sql_mode = 'STRICT_ALL_TABLES,PAD_CHAR_TO_FULL_LENGTH'; ALTER TABLE t MODIFY c VARCHAR(20)",
        "CREATE TABLE t (c ENUM('a', 'b', 'c')); INSERT IGNORE t VALUES ('x'); ALTER TABLE t MODIFY c ENUM('a', 'b')",
        ONE_ROW
            + "SET time_zone = '-08:00'; ALTER TABLE t ADD a TIMESTAMP DEFAULT '2026-01-01 00:00:00+01:00'",
        ONE_ROW
            + "SET time_zone = '-08:00'; ALTER TABLE t ADD a DATETIME DEFAULT '2026-01-01 00:00:00+01:00'",
        ONE_ROW
            + "SET character_set_client = latin1, character_set_connection = latin1; ALTER TABLE t ADD c CHAR(9) DEFAULT N'Köln'",
        "CREATE TABLE t (c CHAR(9)) CHARSET latin1; ALTER TABLE t CONVERT TO CHARSET utf8mb4, COLLATE utf8mb4_bin, ADD d TEXT; INSERT t VALUES ('a', 'b')",
        ONE_ROW
            + "CREATE VIEW v AS SELECT n FROM t; CREATE TABLE IF NOT EXISTS v (n INT); CREATE TABLE IF NOT EXISTS v LIKE t"
      })
  void mirrorIsExactOrMarked(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck(script.split("; ", -1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (n INT) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN MAXVALUE); INSERT t VALUES (1), (9); ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (5), PARTITION p VALUES LESS THAN MAXVALUE)",
        SALES + "ALTER TABLE t ADD m INT; ALTER TABLE t ADD KEY (day); OPTIMIZE TABLE t",
        CODES + "ALTER TABLE t MODIFY n BIGINT, MODIFY c VARCHAR(60)"
      })
  void statementThatKeepsAllValuesIsNotMarked(String script, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(script.split("; ", -1));

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (n INT, at TIMESTAMP NOT NULL); SET explicit_defaults_for_timestamp = OFF; CREATE INDEX i ON t (n)",
        "CREATE TABLE p (id INT KEY); SET default_storage_engine = MyISAM; CREATE TABLE t (n INT, FOREIGN KEY (n) REFERENCES p (id) ON DELETE CASCADE)",
        "CREATE TABLE t (made YEAR, g INT AS (made = 77), CHECK (made <> 77)); ALTER TABLE t MODIFY made INT"
      })
  void historyHasWhatTheLoggedStatementOmits(String script, FollowedDatabase database)
      throws Exception {
    database.execute(script.split("; ", -1));

    database.check();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE t SET d = '2021-03-01'", "DELETE FROM t", "RENAME TABLE t TO v, u TO t"})
  void marksAZeroedDateThatIsGoneBeforeTheScan(String sql, FollowedDatabase database)
      throws Exception {
    database.defersSnapshots = true;
    database.executeAndCheck(
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "CREATE TABLE t (d DATE)",
        "CREATE TABLE u LIKE t",
        "INSERT t VALUES ('2021-02-31')");
    database.execute("SET sql_mode = '', old_alter_table = ON", "OPTIMIZE TABLE t", sql);

    database.follow(1);
    database.resume();
    database.check();

    assertThat(database.unloggedCauses).singleElement().asString().contains("invalid dates");
  }

  @Test
  void acceptsLaterWritesOfATableWithoutZeroedDates(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (d DATE)", "INSERT t VALUES ('2021-02-01')");
    database.execute("SET sql_mode = ''", "OPTIMIZE TABLE t", "ALTER TABLE t ADD n INT");

    database.executeAndCheck("UPDATE t SET n = 1", "UPDATE t SET d = 0", "DELETE FROM t");

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void marksARepairOutsideInnodb(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT) ENGINE MyISAM",
        "CREATE TABLE u (n INT)",
        "REPAIR TABLE u, t QUICK");

    assertThat(database.unloggedCauses).containsExactly("t: REPAIR TABLE");
  }

  @Test
  void attachesToADefaultWhoseLabelMysqlDoesNotShow(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (e ENUM('a', '👍') DEFAULT '👍', s SET('a', '👍') DEFAULT 'a,👍')");

    database.attach();
    database.executeAndCheck("INSERT t VALUES ()");

    assertThat(database.history.catalog().find("t").columnTypes())
        .allSatisfy(type -> assertThat(type.labels()).containsExactly("a", "👍"));
  }
}
