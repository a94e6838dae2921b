package io.schemalog.binlog.translate;

import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Combinations that only long runs of {@link SeededFollowTest} have generated. */
@ExtendWith(MysqlExtension.class)
final class CombinedClausesTest {
  private static final String GENERATED_KEY =
      "SET sql_generate_invisible_primary_key = 1; CREATE TABLE t (n INT); ";
  private static final String FOREIGN_PARENT =
      "CREATE TABLE other.p (id INT KEY); CREATE TABLE t (n INT, FOREIGN KEY (n) REFERENCES other.p (id)); ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (n INT, at TIMESTAMP NOT NULL DEFAULT '2021-03-04'); SET explicit_defaults_for_timestamp = 0; ALTER TABLE t ALTER at DROP DEFAULT",
        "CREATE TABLE t (s SET('a', 'b') CHARSET binary); ALTER TABLE t CONVERT TO CHARACTER SET latin1; INSERT t VALUES ('b')",
        "CREATE TABLE t (a VARCHAR(255), b VARCHAR(256), c CHAR(100), d VARBINARY(100)); ALTER TABLE t MODIFY a TEXT, MODIFY b TEXT, MODIFY c MEDIUMTEXT, MODIFY d TEXT, CONVERT TO CHARACTER SET utf8mb4",
        "CREATE TABLE t (a VARCHAR(191), b VARCHAR(192), c VARCHAR(700)) CHARSET utf8mb3; ALTER TABLE t MODIFY a TEXT, MODIFY b TEXT, MODIFY c BLOB, CONVERT TO CHARACTER SET utf8mb4",
        GENERATED_KEY + "ALTER TABLE t ADD f INT FIRST, ENGINE MyISAM",
        GENERATED_KEY + "ALTER TABLE t ENGINE MyISAM; ALTER TABLE t ADD f INT FIRST, ENGINE InnoDB",
        "CREATE TABLE t (n VARCHAR(9)) CHARSET latin1; ALTER TABLE t ADD g VARCHAR(40) AS (CONCAT(n, 'x', '_a'))",
        FOREIGN_PARENT
            + "CREATE TABLE p (id INT KEY); RENAME TABLE p TO other.swap, other.p TO p, other.swap TO other.p",
        FOREIGN_PARENT
            + "RENAME TABLE other.p TO other.q; USE other; ALTER TABLE q CHANGE id code INT, RENAME r"
      })
  void historyEqualsMysql(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck(script.split("; ", -1));
  }
}
