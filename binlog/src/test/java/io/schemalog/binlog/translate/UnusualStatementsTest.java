package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that MySQL accepts neither stop a shard nor give a wrong mirror. */
@ExtendWith(MysqlExtension.class)
final class UnusualStatementsTest {
  private static final String LATIN1 =
      "SET character_set_client = latin1, character_set_connection = latin1; ";
  private static final String CP1251 = "SET character_set_connection = cp1251; ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD a DECIMAL(10.7), ADD b VARCHAR(3.9), ADD c CHAR(.5)",
        "CREATE TABLE u (v TEXT); INSERT u VALUES ('a\t\n\t'); ALTER TABLE u MODIFY v CHAR(2)",
        "CREATE TABLE u (v TEXT) CHARSET latin1; INSERT u VALUES (x'61a0a0'); ALTER TABLE u MODIFY v CHAR(2)",
        "CREATE TABLE other.u (n INT); SET binlog_format = STATEMENT; REPLACE INTO other.u (n) SELECT COALESCE(BIT_XOR(CRC32(`n`) & 7), 0) FROM `orders`.`t` WHERE (n > 0)",
        "CREATE TABLE other.u (n INT) ENGINE MyISAM; CREATE TABLE u LIKE other.u; TRUNCATE other.u",
        CP1251 + "ALTER TABLE t ADD a ENUM('a', 'é') DEFAULT 'é'",
        "SET character_set_client = binary, character_set_connection = binary; ALTER TABLE t ADD a CHAR(9) CHARSET latin1 DEFAULT N'é'",
        "ALTER TABLE t ADD a YEAR UNSIGNED, ADD b YEAR(4) ZEROFILL",
        "ALTER TABLE t ADD a DATETIME DEFAULT '2021-01-02-10-00-00', ADD b DATE DEFAULT '21@1@2', ADD c TIMESTAMP DEFAULT '2021.1.2.3'",
        "SET sql_mode = ''; ALTER TABLE t ADD a DATE DEFAULT '2021/0/2'",
        "ALTER TABLE t ADD a VARCHAR(9) CHARSET gbk DEFAULT 0xD6D0",
        "ALTER TABLE t ADD a INT DEFAULT (0x31), ADD b DOUBLE DEFAULT (b'110001'), ADD c YEAR DEFAULT (x'31')",
        "ALTER TABLE t ADD a INT DEFAULT _binary'1', ADD b INT DEFAULT (_binary'1')",
        CP1251 + "ALTER TABLE t ADD a VARBINARY(9) DEFAULT 'ж'",
        "SET @text = CONCAT('ALTER TABLE t /* ', x'e9', ' */ ADD a INT'); SET character_set_client = binary, character_set_connection = binary; PREPARE s FROM @text; EXECUTE s",
        LATIN1 + "CREATE TABLE u (e ENUM('ß')) COMMENT 'c' SELECT 1 AS n",
        LATIN1 + "CREATE TABLE u (e ENUM('ß')) PARTITION BY HASH (n) SELECT 1 AS n",
        "CREATE TEMPORARY TABLE d (e ENUM('é')); "
            + LATIN1
            + "CREATE TABLE u LIKE d; INSERT u VALUES (1)",
        LATIN1 + "CREATE TABLE `u` (\n  `e` enum('é')\n) ENGINE=InnoDB; INSERT u VALUES (1)",
        "SET sql_mode = ANSI; CREATE TABLE u (id INT AUTO_INCREMENT KEY, v TEXT, at TIMESTAMP NULL ON UPDATE NOW()) CHARSET latin1 COMMENT 'c' SELECT 'é' AS v",
        "SET sql_mode = ANSI, sql_generate_invisible_primary_key = 1; CREATE TABLE u (v TEXT) CHARSET latin1; INSERT u VALUES ('é')",
        "CREATE TABLE other.u (id INT KEY, v TEXT) CHARSET latin1; CREATE TABLE u LIKE other.u; INSERT u VALUES (1, 'é')",
        "CREATE TABLE other.u (n INT); SET binlog_format = STATEMENT; INSERT other.u VALUES (1); DELETE FROM other.u",
        "ALTER TABLE t ENGINE MyISAM; CREATE TABLE other.u LIKE t; INSERT other.u VALUES (1)"
      })
  void followsWithoutAMarker(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT)", "INSERT t VALUES (1)");

    for (String sql : script.split("; ", -1)) {
      database.execute(sql);
      database.checkMirror();
    }

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CP1251 + "ALTER TABLE t ADD a BLOB DEFAULT ('ж')",
        CP1251 + "ALTER TABLE t ADD a TEXT DEFAULT ('ж')",
        CP1251 + "ALTER TABLE t ADD a BIT(16) DEFAULT 'ж'",
        "CREATE TABLE u (e ENUM('é', 'b')) CHARSET utf8mb3; INSERT u VALUES (1); ALTER TABLE u MODIFY e ENUM('b', 'e')",
        "CREATE TABLE u (e ENUM('é', 'b')); INSERT u VALUES (2); ALTER TABLE u CONVERT TO CHARSET latin1; INSERT u VALUES (1)",
        "CREATE TABLE other.u SELECT 1 AS m; RENAME TABLE t TO old, other.u TO other.v, other.v TO t; DELETE FROM t",
        "CREATE TABLE other.u SELECT 1 AS m; ALTER TABLE other.u ADD o INT, RENAME orders.u",
        "CREATE TABLE u (v VARCHAR(20000)) CHARSET utf8mb3; SET sql_mode = ''; ALTER TABLE u CONVERT TO CHARSET utf8mb4; INSERT u VALUES ('a')",
        LATIN1 + "ALTER TABLE t ADD a BLOB DEFAULT ('é')",
        LATIN1 + "ALTER TABLE t ADD a TEXT DEFAULT ('é')",
        LATIN1 + "ALTER TABLE t ADD a TEXT DEFAULT (N'é')",
        LATIN1 + "ALTER TABLE t ADD a TEXT DEFAULT (_utf8mb4'é')",
        "ALTER TABLE t ADD g TEXT AS (n / 3) STORED; SET div_precision_increment = 20, old_alter_table = ON; ALTER TABLE t ADD KEY (n)"
      })
  void mirrorIsExactOrMarked(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT)", "INSERT t VALUES (1)");

    for (String sql : script.split("; ", -1)) {
      database.execute(sql);
      database.checkMirror();
    }
  }

  @Test
  void marksAMovedTableAfterAResume(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE other.u SELECT 1 AS n");
    database.execute("RENAME TABLE other.u TO u");

    database.follow(1);
    database.resume();
    database.check();

    assertThat(database.unloggedCauses).containsExactly("u: a rename from another database");
  }

  @Test
  void keepsTheKeyLengthOfAFormerSet(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (a SET('a', 'b'), b ENUM('a', 'b'), c ENUM('ab'), KEY (a, b, c)) CHARSET latin1",
        "ALTER TABLE t MODIFY a VARCHAR(30), MODIFY b CHAR(9), MODIFY c TEXT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT u VALUES (1)",
        "REPLACE u SELECT COUNT(*) FROM orders.s",
        "INSERT v SELECT COUNT(*) FROM orders.s",
        "INSERT w SELECT add_row() FROM orders.s"
      })
  void stopsAtAStatementThatWritesTheTrackedDatabaseIndirectly(
      String sql, FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (n INT)",
        "USE other",
        "CREATE TABLE u (n INT)",
        "CREATE TRIGGER copy_row AFTER INSERT ON u FOR EACH ROW INSERT orders.t VALUES (NEW.n)",
        "CREATE TABLE orders.s SELECT 1 AS n",
        "CREATE TABLE w (n INT)",
        "CREATE VIEW v AS SELECT n FROM orders.t",
        "CREATE FUNCTION add_row() RETURNS INT DETERMINISTIC BEGIN INSERT orders.t VALUES (1); RETURN 1; END",
        "SET binlog_format = STATEMENT",
        sql);

    assertThatThrownBy(database::checkMirror).hasMessageContaining("binlog_format must be ROW");
  }
}
