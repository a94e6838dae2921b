package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that changes no row without an event refuses no reader, and its neighbours do. */
@ExtendWith(MysqlExtension.class)
final class UnchangedRowsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECIMAL(9,2) AS (n / 100)",
        "DECIMAL(20,8) AS (n / 3)",
        "INT AS (n / 2)",
        "DOUBLE AS (n / 3)",
        "FLOAT AS (n / 7e0)",
        "CHAR(20) AS (DATE_FORMAT(d, '%Y %M'))",
        "INT AS (WEEK(d))",
        "DATE AS (v)"
      })
  void inPlaceChangeKeepsAStoredValue(String column, FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (n INT, d DATE, v TEXT, g " + column + " STORED)",
        "INSERT t (n, d, v) VALUES (1, 20270109, '2027-01-09'), (200, NULL, NULL), (NULL, NULL, NULL)",
        "ALTER TABLE t ADD note INT",
        "CREATE INDEX i ON t (n)");
    database.checkMirror();

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CONCAT(a, ' ', b)",
        "CONCAT(a, N'x')",
        "CONCAT('#', CAST(n AS CHAR))",
        "CONCAT(a, CAST(n AS CHAR))",
        "CONCAT(a, CONVERT(b USING ucs2), n)",
        "a NOT LIKE 'x%'",
        "CASE WHEN n > 0 THEN a END",
        "DATE_ADD('2027-01-01', INTERVAL n DAY)",
        "ISNULL(a) + MOD(n, 2)"
      })
  void commentKeepsAGeneratedColumnThatMysqlSpellsDifferently(
      String expression, FollowedDatabase database) throws Exception {
    String column = "g VARCHAR(50) AS (" + expression + ")";
    database.execute(
        "CREATE TABLE t (a TEXT, b TEXT, n INT, " + column + ") CHARSET latin1",
        "INSERT t (a, b, n) VALUES ('é', 'b', 1)");
    database.attach();
    database.execute("ALTER TABLE t MODIFY " + column + " COMMENT 'c'");
    database.checkMirror();

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          HEX(CONVERT(a USING utf8mb4)) | HEX(a)
          HEX(CONCAT(n, _utf16'xy'))    | HEX(CONCAT(n, 'xy'))
          HEX(CONCAT(n, '👍'))          | HEX(CONCAT(n, '👎'))
          n * 1.0                       | n * 1.00
          a = 'É'                       | a COLLATE latin1_bin = 'É'
          """)
  void similarExpressionWithOtherValuesIsMarked(
      String first, String second, FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (a TEXT CHARSET latin1, n INT, g TEXT AS (" + first + "))",
        "INSERT t (a, n) VALUES ('é', 1)",
        "ALTER TABLE t MODIFY g TEXT AS (" + second + ")");
    database.checkMirror();
    assertThat(database.unloggedCauses).containsExactly("t: computing column g");
  }

  @Test
  void conversionAffectsOnlyTheGeneratedColumnsThatReadIt(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (total DECIMAL(10,2), tax DECIMAL(10,2), label TEXT AS (CONCAT(tax)))",
        "INSERT t (total, tax) VALUES (1.5, 0.5)",
        "ALTER TABLE t MODIFY total DECIMAL(12,4)");
    assertThat(database.unloggedCauses).isEmpty();

    database.executeAndCheck("ALTER TABLE t MODIFY tax DECIMAL(12,4)");
    assertThat(database.unloggedCauses).containsExactly("t: computing column label");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d > DATE_SUB(NOW(), INTERVAL 1 DAY)",
        "d IS NULL OR (TO_DAYS (d) > ABS(-1))",
        "YEAR(d) = YEAR(CURDATE())"
      })
  void checksumMayCallAnyBuiltInFunction(String condition, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (d DATE)",
        "CREATE TABLE other.checksums (n INT)",
        "SET binlog_format = STATEMENT",
        "REPLACE other.checksums SELECT COUNT(*) FROM t WHERE " + condition);

    assertThat(database.state.executed()).isEqualTo(database.session.queryExecutedSet());
  }

  @Test
  void storedFunctionWithABuiltInNameStopsTheShard(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (n INT)",
        "CREATE TABLE other.checksums (n INT)",
        "CREATE FUNCTION `now`() RETURNS INT DETERMINISTIC BEGIN INSERT t VALUES (1); RETURN 1; END",
        "SET binlog_format = STATEMENT",
        "REPLACE other.checksums SELECT now ()");

    assertThatThrownBy(database::checkMirror).hasMessageContaining("binlog_format must be ROW");
  }

  @Test
  void scanMayTakeAsLongAsItsStatement(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (d DATE)", "INSERT t VALUES (NULL)");
    database.execute(
        "SET timestamp = UNIX_TIMESTAMP() - 1000",
        "OPTIMIZE TABLE t",
        "SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON");
    try {
      database.check();
    } finally {
      database.execute("SET GLOBAL general_log = OFF");
    }

    assertThat(
            database.session.queryRows(
                "SELECT 1 FROM mysql.general_log WHERE argument LIKE '%MAX_EXECUTION_TIME(1___000)%'"))
        .isNotEmpty();
  }

  @Test
  void loadInStatementFormatStopsOnlyForATrackedTable(
      FollowedDatabase database, @TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("rows"), "1\n".repeat(200_000));
    String load = "LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE ";
    database.execute(
        "CREATE TABLE t (n INT)",
        "CREATE TABLE other.t LIKE t",
        "SET GLOBAL local_infile = ON, SESSION binlog_format = STATEMENT");
    try {
      database.executeAndCheck(load + "other.t");
      database.execute(load + "t");
    } finally {
      database.execute("SET GLOBAL local_infile = DEFAULT");
    }

    assertThatThrownBy(database::checkMirror).hasMessageContaining("binlog_format must be ROW");
  }
}
