package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ComparedConstants;
import io.schemalog.catalog.identity.TableEquivalence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A followed table shows no drift from the same table on a shard that attaches later. */
@ExtendWith(MysqlExtension.class)
final class ComparedConstantsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          YEAR         | n <> 77
          YEAR         | 5 < n OR n = '0' OR n = 0 OR n IN (1, 2) OR n > 1000
          YEAR         | n BETWEEN 1 AND '5'
          TIME(1)      | n > 0 AND n < '1:2' AND n <> -5 AND n <> 1.25
          TIME         | n IN (1, '08:30')
          TIME         | n NOT BETWEEN '9:00' AND 170000
          DATE         | n > 20200101
          DATE         | n BETWEEN '2020-1-1' AND 20210101
          DATETIME     | n BETWEEN '2020-01-01' AND '2021-01-01'
          TIMESTAMP(3) | n <=> 20200101
          BIGINT       | n > '5' OR n = -1 OR n < 1e3
          """)
  void convertedLiteralIsNoDrift(String type, String condition, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n %s, g INT AS (%s), KEY ((%2$s)), CHECK ((%2$s) = 1))"
            .formatted(type, condition),
        "ALTER TABLE t ADD other INT");
  }

  @ParameterizedTest
  @CsvSource({"DATE", "DATETIME", "TIMESTAMP(3)"})
  void zeroDateIsNoDrift(String type, FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n %s, g TEXT AS (IF(n > 0, 'a', 'b')))".formatted(type));
  }

  @ParameterizedTest
  @CsvSource({
    "YEAR, INT, 77",
    "TIME, VARCHAR(20), 0",
    "TIME, TIME(3), 5",
    "DATE, VARCHAR(20), 20200101",
    "DATE, DATETIME, 20200101",
    "INT, YEAR, 77"
  })
  void literalStaysConvertedAfterATypeChange(
      String type, String newType, String literal, FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n %s, g INT AS (n > %s), KEY ((n < %2$s)), CHECK (n <> %2$s))"
            .formatted(type, literal),
        "ALTER TABLE t MODIFY n " + newType,
        "ALTER TABLE t MODIFY n " + type);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT  | n <> 77                    | n <> 1977
          YEAR | n IN (1, 77)               | n IN (2001, 1977)
          YEAR | n + 1 > 77                 | n + 1 > 1977
          YEAR | LENGTH('(`n` <> 77)')      | LENGTH('(`n` <> 1977)')
          DATE | n < '2020-01-01 10:00:00'  | n < '2020-01-01'
          TIME | n > 100                    | n > '1:00'
          """)
  void otherValueIsDrift(String type, String first, String second, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n %s, g INT AS (%s))".formatted(type, first),
        "CREATE TABLE u (n %s, g INT AS (%s))".formatted(type, second));
    assertThat(
            TableEquivalence.areEquivalent(
                database.history.catalog().find("t"), database.history.catalog().find("u")))
        .isFalse();
  }

  @Test
  void convertedIntroducerKeepsTheRecordedSpelling(FollowedDatabase database) throws Exception {
    String sql = "CREATE TABLE %s (n TEXT, g TEXT AS (CONCAT(n, %s))) CHARSET latin1";
    database.executeAndCheck(sql.formatted("t", "'x'"), sql.formatted("u", "_latin1'x'"));
    TableDefinition recorded = database.history.catalog().find("t");

    assertThat(
            ComparedConstants.copySpellings(recorded, database.history.catalog().find("u"))
                .findColumn("g")
                .generation())
        .isEqualTo(recorded.findColumn("g").generation());
  }
}
