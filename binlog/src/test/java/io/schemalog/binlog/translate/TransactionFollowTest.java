package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Column;
import io.schemalog.protocol.change.SourceRecord;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(MysqlExtension.class)
final class TransactionFollowTest {
  private static final String NUMBERS =
      "WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n, REPEAT('x', 3500) v FROM s";

  @Test
  void decodesValuesThatLibrariesMisread(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "CREATE TABLE t (a TIME(2), b BIGINT UNSIGNED, c DATE, d DATETIME(1), e TIMESTAMP, f YEAR, g BINARY(3), h TEXT CHARSET latin1, i DATE, j ENUM('x'))",
        "INSERT t VALUES ('-00:00:01.25', ~0, '2021-02-31', '2020-00-00 01:02:03.4', 0, 0, 'a', x'8081', '1000-01-01', 'y')");

    assertThat(database.formatRows("t"))
        .containsExactly(
            "[PT-1.25S, 18446744073709551615, 2021-02-31, 2020-00-00 01:02:03.4, 0000-00-00 00:00:00, 0, [97, 0, 0], €\u0081, 1000-01-01, ]");
  }

  @Test
  void splitsAnUpdateOfThePrimaryKey(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (v INT, a INT, KEY ((v + 1)))",
        "ALTER TABLE t ADD b CHAR(1), ADD PRIMARY KEY (b, a)",
        "INSERT t VALUES (0, 1, 'x'), (0, 2, 'x'), (0, 3, 'x')",
        "UPDATE t SET v = 1, b = IF(a = 2, 'X', b) ORDER BY a");

    assertThat(database.records.getLast().batches().getFirst().decodeRows())
        .extracting(row -> row.before() == null ? "c" : row.after() == null ? "d" : "u")
        .containsExactly("u", "d", "c", "u");
  }

  @Test
  void marksACopyThatZeroesInvalidDates(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (id INT PRIMARY KEY, n INT, d DATETIME)");
    List<String> copies =
        List.of(
            "MODIFY n BIGINT",
            "ALGORITHM = COPY",
            "ADD m INT, ALGORITHM COPY",
            "ADD CHECK (n > 0)",
            "PARTITION BY HASH (id)",
            "REMOVE PARTITIONING",
            "DROP PRIMARY KEY",
            "ENGINE = MyISAM",
            "ENGINE = InnoDB");
    for (String clause : Stream.concat(copies.stream(), Stream.of("ADD k INT", "FORCE")).toList()) {
      database.executeAndCheck(
          "SET sql_mode = 'ALLOW_INVALID_DATES'",
          "DELETE FROM t",
          "INSERT t (id, n, d) VALUES (1, 1, '2021-02-31')",
          "SET sql_mode = ''",
          "ALTER TABLE t " + clause);
    }

    assertThat(database.unloggedCauses)
        .hasSameSizeAs(copies)
        .containsOnly("t: " + ScannedTables.UNLOGGED_CAUSE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SET old_alter_table = ON, sql_mode = ''; ALTER TABLE t ADD n INT
          SET old_alter_table = ON, sql_mode = ''; ALTER TABLE t RENAME COLUMN d TO e, RENAME u
          SET old_alter_table = ON, sql_mode = ''; CREATE INDEX i ON t (d) /* ALGORITHM=INPLACE */
          SET old_alter_table = ON; OPTIMIZE TABLE other.absent, t
          ALTER TABLE t ADD FULLTEXT (v); OPTIMIZE TABLE orders.t
          """)
  void marksACopyThatTheStatementDoesNotShow(String script, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "CREATE TABLE t (id INT PRIMARY KEY, d DATE, v TEXT)",
        "INSERT t VALUES (1, '2021-02-31', '')",
        "SET sql_mode = DEFAULT");

    database.executeAndCheck(script.split("; ", -1));

    assertThat(database.unloggedCauses).singleElement().asString().contains("invalid dates");
  }

  @Test
  void decodesEveryCharacterSetAsMysqlDoes(FollowedDatabase database) throws Exception {
    String columns =
        RandomValues.CHARSETS.stream()
            .map(name -> "`" + name + "` MEDIUMTEXT CHARSET " + name)
            .collect(Collectors.joining(","));
    String text =
        "SET @text = (WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + IF(n < 1600, 1, 397) FROM s WHERE n < 70000)"
            + " SELECT GROUP_CONCAT(CONVERT(CHAR(n USING utf32) USING utf8mb4)) FROM s WHERE n NOT BETWEEN 55296 AND 57343)";

    database.execute(
        "SET sql_mode = '', cte_max_recursion_depth = 9999, group_concat_max_len = 999999",
        text,
        "CREATE TABLE t (" + columns + ")");
    database.executeAndCheck(
        "INSERT t VALUES (" + "@text,".repeat(RandomValues.CHARSETS.size() - 1) + "@text)");

    assertThat(database.formatRows("t").getFirst()).contains("Ж", "Ա");
  }

  @Test
  void splitsALargeTransactionAndResumesInsideIt(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE a (n INT, v TEXT)", "CREATE TABLE b LIKE a");
    database.records.clear();
    database.execute("BEGIN", "INSERT a " + NUMBERS, "INSERT b " + NUMBERS, "COMMIT");

    database.follow(2);
    assertThat(database.state.isInsideTransaction()).isTrue();
    database.resume();
    database.check();

    List<SourceRecord> records = database.records;
    assertThat(records)
        .hasSizeGreaterThan(6)
        .filteredOn(SourceRecord::isLast)
        .containsExactly(records.getLast());
    assertThat(records.getFirst().laterTables()).containsExactlyInAnyOrder("a", "b");
    assertThat(records.get(records.size() - 2).laterTables()).containsExactly("b");
    assertThat(records.getLast().firstRowNumber() + records.getLast().countRows()).isEqualTo(2000);
  }

  @Test
  void resumesBetweenTheChangeAndTheRowsOfCreateSelect(FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE a AS " + NUMBERS);

    database.follow(1);
    assertThat(database.mirror.get("a")).isEmpty();
    database.resume();
    database.check();

    assertThat(database.mirror.get("a")).hasSize(1000);
  }

  @Test
  void omitsRowsThatASavepointRollsBack(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE a (n INT, v TEXT)",
        "CREATE TABLE m (n INT) ENGINE = MyISAM",
        "BEGIN",
        "INSERT m VALUES (1)",
        "INSERT a VALUES (0, '')",
        "SAVEPOINT s",
        "INSERT a " + NUMBERS,
        "ROLLBACK TO s",
        "INSERT a VALUES (1, '')",
        "COMMIT");

    database.check();

    assertThat(database.formatRows("a")).containsExactly("[0, ]", "[1, ]");
  }

  @Test
  void deliversXaRowsOnlyAtCommitAlsoAfterAResume(FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE a (n INT)");
    for (String xid : List.of("1", "2")) {
      database.execute(
          "XA START '" + xid + "'",
          "INSERT a VALUES (" + xid + ")",
          "XA END '" + xid + "'",
          "XA PREPARE '" + xid + "'");
    }
    database.execute(
        "XA START '3'", "INSERT a VALUES (3)", "XA END '3'", "XA COMMIT '3' ONE PHASE");
    database.follow(Integer.MAX_VALUE);
    assertThat(database.formatRows("a")).containsExactly("[3]");

    database.resume();
    database.execute("XA COMMIT '1'", "XA ROLLBACK '2'");
    database.check();

    assertThat(database.formatRows("a")).containsExactly("[1]", "[3]");
    assertThat(database.state.getResumeSet()).isEqualTo(database.session.queryExecutedSet());
  }

  @Test
  void appliesPartialJsonUpdates(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "SET binlog_row_value_options = PARTIAL_JSON",
        "CREATE TABLE t (other JSON, j JSON, KEY ((CAST(j->'$.list' AS UNSIGNED ARRAY))))",
        "INSERT t SELECT '1', JSON_OBJECT('pad', REPEAT('x', 999), 'list', JSON_ARRAY(1, 2, 3), 'a\"\nb', 'long text', 'z', 1)",
        "UPDATE t SET j = JSON_SET(j, '$.list[last]', 9, '$.list[8]', 4, '$.new', JSON_OBJECT('k', 1), '$.new.k', 2)",
        "UPDATE t SET j = JSON_REPLACE(j, '$.\"a\\\\\"\\\\nb\"', 'short', '$.list[last-1]', 7)",
        "UPDATE t SET j = JSON_REMOVE(j, '$.list[0]', '$.z'), other = NULL");

    assertThat(database.formatRows("t").getFirst()).contains("\"list\": [2, 7, 4]", "short");
  }

  @Test
  void readsTaggedGtids(FollowedDatabase database) throws Exception {
    assumeTrue(database.session.getVersion().hasTaggedGtids());
    database.executeAndCheck("CREATE TABLE a (n INT)");
    database.execute(
        "SET gtid_next = 'ff80aa00-0000-1111-2222-333344445555:job:300000'",
        "INSERT a VALUES (1)",
        "SET gtid_next = 'ff80aa00-0000-1111-2222-333344445555:job:9000000000000000000'",
        "INSERT a VALUES (2)",
        "SET gtid_next = AUTOMATIC");
    database.check();

    GtidSet executed = database.state.executed();
    assertThat(executed)
        .isEqualTo(database.session.queryExecutedSet())
        .isEqualTo(GtidSet.parse(executed.toString()));
    assertThat(database.state.lastCommitMicros() / 1000)
        .isBetween(System.currentTimeMillis() - 600_000, System.currentTimeMillis());
  }

  @Test
  void followsAShadowTableCutOver(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, CHECK (b > 0))",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)",
        "INSERT t VALUES (1, 1, 1)",
        "CREATE /* gh-ost */ TABLE `orders`.`_t_new` LIKE `orders`.`t`",
        "ALTER TABLE _t_new DROP a, ADD c INT DEFAULT 5",
        "CREATE TRIGGER copy AFTER INSERT ON t FOR EACH ROW REPLACE _t_new (id, b) VALUES (NEW.id, NEW.b)",
        "INSERT t VALUES (2, 2, 2)",
        "INSERT IGNORE _t_new (id, b) SELECT id, b FROM t",
        "RENAME TABLE t TO _t_old, _t_new TO t",
        "ALTER TABLE child DROP FOREIGN KEY child_ibfk_1, ADD CONSTRAINT _child FOREIGN KEY (id) REFERENCES t (id) ON UPDATE SET NULL",
        "DROP TABLE _t_old",
        "INSERT t VALUES (3, 3, 3)");

    assertThat(database.history.catalog().find("t").columns())
        .extracting(Column::id)
        .containsExactly(1, 3, 4);
    assertThat(database.history.catalog().find("child").constraints())
        .singleElement()
        .matches(key -> key.cascades());
  }

  @Test
  void asksMysqlWhetherAnIndexWasMadeForAForeignKey(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE p (id INT PRIMARY KEY)",
        "CREATE TABLE implicit (a INT, b INT, FOREIGN KEY (a) REFERENCES p (id))",
        "CREATE TABLE explicit (a INT, b INT, KEY (a), FOREIGN KEY (a) REFERENCES p (id))");
    database.attach();

    database.executeAndCheck(
        "ALTER TABLE implicit ADD KEY ab (a, b)", "ALTER TABLE explicit ADD KEY ab (a, b)");

    assertThat(database.history.catalog().find("implicit").indexes()).hasSize(1);
    assertThat(database.history.catalog().find("explicit").indexes()).hasSize(2);
  }

  @Test
  void marksChangesOfRowsThatHaveNoEvents(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT) PARTITION BY LIST (n) (PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2))",
        "CREATE TABLE u (n INT)",
        "INSERT t VALUES (1), (2)",
        "ALTER TABLE t ADD PARTITION (PARTITION p3 VALUES IN (3))",
        "ALTER TABLE t EXCHANGE PARTITION p1 WITH TABLE u",
        "ALTER TABLE t DROP PARTITION p2",
        "ALTER TABLE u ADD twice INT AS (n * 2)");

    assertThat(database.unloggedCauses)
        .containsExactly(
            "t: EXCHANGE PARTITION",
            "u: EXCHANGE PARTITION",
            "t: DROP PARTITION",
            "u: computing column twice");
  }

  @Test
  void ignoresOtherDatabasesAndObjects(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT)",
        "CREATE TABLE other.t LIKE t",
        "INSERT other.t VALUES (1)",
        "CREATE VIEW v AS SELECT 1",
        "RENAME TABLE v TO w",
        "CREATE PROCEDURE p() DROP TABLE t",
        "CREATE TEMPORARY TABLE x (n INT)",
        "ANALYZE TABLE t",
        "USE other",
        "ALTER TABLE t ADD m INT",
        "TRUNCATE t",
        "CREATE DATABASE IF NOT EXISTS orders CHARSET latin1",
        "CREATE TABLE orders.u (v TEXT)",
        "RENAME TABLE orders.t TO moved",
        "DROP DATABASE orders",
        "CREATE DATABASE orders CHARSET greek",
        "CREATE TABLE orders.t (v TEXT)");

    assertThat(database.state.executed()).isEqualTo(database.session.queryExecutedSet());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET binlog_format = STATEMENT; UPDATE t SET b = 2 | binlog_format must be ROW
          SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE t (x INT) | binlog_format is not ROW
          CREATE TABLE other.p (x INT KEY); CREATE TABLE other.u (x INT, FOREIGN KEY (x) REFERENCES p (x)); RENAME TABLE other.u TO u; SET foreign_key_checks = 0; DROP TABLE other.p | comes from another database
          SET sql_log_bin = 0; ALTER TABLE t ADD c INT; SET sql_log_bin = 1; ALTER TABLE t DROP c | its DDL is unreadable
          """)
  void stopsWithTheCauseAndTheGtid(String script, String cause, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck("CREATE TABLE t (a INT PRIMARY KEY, b INT)", "INSERT t VALUES (1, 1)");
    database.execute(script.split(";", -1));

    assertThatThrownBy(() -> database.follow(Integer.MAX_VALUE))
        .isInstanceOfSatisfying(
            UnfollowableException.class,
            failure ->
                assertThat(failure)
                    .hasMessageContaining(cause)
                    .hasMessageContaining(failure.getGtid().toString()));
    assertThat(database.mirror.get("t")).hasSize(1);

    database.attach();
    try (MysqlSession session = new MysqlSession(database.mysql)) {
      session.execute("DELETE FROM orders.t");
    }
    database.check();
  }
}
