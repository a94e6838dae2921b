package io.schemalog.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StatementDigestTest {
  private static StatementDigest createDigest(String sql, SqlDialect dialect) {
    byte[] bytes = sql.getBytes(UTF_8);
    return StatementDigest.of(bytes, 0, bytes.length, StatementDigest.Decoder.UTF_8, dialect);
  }

  private static StatementDigest createDigest(String sql) {
    return createDigest(sql, SqlDialect.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT 'secret', 1.5e3 FROM t1 WHERE a="secret" | SELECT ?, ? FROM t1 WHERE a=?
          /* secret */ SELECT   a FROM `t 1` -- secret    | SELECT a FROM `t 1`
          SELECT x'ab', 0xAB, b'01', N'é', _utf8'it''s\\'' | SELECT ?, ?, ?, ?, _utf8?
          SELECT a FROM t WHERE b IN (1, -2, NULL, '3')    | SELECT a FROM t WHERE b IN (...)
          INSERT INTO t (a, b) VALUES (1, 2), (3, NULL)    | INSERT INTO t (a, b) VALUES (...)
          INSERT t VALUES (1, NOW()),(2, NOW()) AS n       | INSERT t VALUES (?, NOW()) AS n
          SELECT /*!80000 'secret' */ a                    | SELECT ? a
          SELECT a FROM t WHERE b = 'O'Brien'              | (syntax error)
          """)
  void textHasNoLiteralOrComment(String sql, String expected) {
    assertThat(createDigest(sql).text()).isEqualTo(expected);
  }

  @Test
  void stringsEndWhereTheSessionsModeEndsThem() {
    SqlDialect dialect = new SqlDialect(true, true, false, false, false, "utf8mb4");
    assertThat(createDigest("SELECT \"a\" FROM t WHERE b IN ('\\', ' secret ')", dialect).text())
        .isEqualTo("SELECT \"a\" FROM t WHERE b IN (...)");
  }

  @Test
  void longStatementsThatDifferInLiteralsHaveOneDigest() {
    StatementDigest first = createDigest("INSERT INTO t VALUES " + "(1, 'secret'),".repeat(5000));
    assertThat(first.text()).isEqualTo("INSERT INTO t VALUES (...) ...");
    for (int length = 1; length < 40; length++) {
      String row = "(22, '" + "s".repeat(length) + "'), ";
      assertThat(createDigest("INSERT INTO t VALUES " + row.repeat(5000))).isEqualTo(first);
    }
  }

  @Test
  void shortenedTextKeepsItsEndAndItsIdentity() {
    String columns = "a_column, ".repeat(200);
    StatementDigest digest = createDigest("SELECT " + columns + "x, " + columns + "y FROM t");
    assertThat(digest.text()).hasSizeLessThan(1000).endsWith("y FROM t");
    assertThat(createDigest("SELECT " + columns + "z, " + columns + "y FROM t").id())
        .isNotEqualTo(digest.id());
  }

  @Test
  void guessesTheTables() {
    assertThat(
            createDigest(
                    "SELECT EXTRACT(YEAR FROM d) FROM orders.a JOIN `b` WHERE x IN (SELECT x FROM c)")
                .tables())
        .containsExactly("a", "b", "c");
    assertThat(createDigest("REPLACE LOW_PRIORITY INTO a VALUES (1)").tables())
        .containsExactly("a");
    assertThat(createDigest("SHOW COLUMNS FROM a").tables()).isEmpty();
  }

  @Test
  void templateGetsItsTable() {
    StatementDigest template =
        StatementDigest.ofTemplate("UPDATE t SET t =?, u=? WHERE id IN (?,?) LIMIT?");
    assertThat(template.forTable("invoice").text())
        .isEqualTo("UPDATE invoice SET t = ?, u=? WHERE id IN (...) LIMIT ?");
    assertThat(template.forTable("invoice").tables()).isEqualTo(List.of("invoice"));
    assertThat(template.forTable("Aa").id()).isNotEqualTo(template.forTable("BB").id());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT REPLACE(a, 1, 2) FROM t  | true
          SELECT a FROM t FOR UPDATE      | false
          SELECT a FROM t FOR SHARE       | false
          INSERT INTO t SELECT a FROM u   | false
          DELETE FROM t                   | false
          """)
  void onlyQueriesWithoutLocksAreReads(String sql, boolean isRead) {
    assertThat(createDigest(sql).isRead()).isEqualTo(isRead);
  }
}
