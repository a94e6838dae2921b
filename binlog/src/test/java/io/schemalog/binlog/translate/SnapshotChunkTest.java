package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.snapshot.Chunk;
import io.schemalog.binlog.snapshot.ReadView;
import io.schemalog.binlog.snapshot.SnapshotLimits;
import io.schemalog.binlog.snapshot.TableScan;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.RowLimit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is read in ranges of its primary key has each row once, and is not left locked. */
@ExtendWith(MysqlExtension.class)
final class SnapshotChunkTest {
  private static final String NUMBERS =
      "WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 900) ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BIGINT UNSIGNED | 18446744073709551615 - n DIV 7
          BIGINT | -9223372036854775807 + n DIV 7
          INT(6) ZEROFILL | n DIV 7
          DECIMAL(65, 30) | 10000000000000000000000000000000000 + (n DIV 7) * 0.000000000000000000000000000001
          YEAR | IF(n < 300, 0, 1901 + n DIV 7)
          VARCHAR(9) | CONCAT(ELT(n % 5 + 1, 'a', 'A', 'é', '', '😀'), ELT(n % 3 + 1, '', ' ', CHAR(9)))
          CHAR(9) CHARSET latin1 | CONCAT(ELT(n % 5 + 1, 'a', 'A', 'é', '', 'ÿ'), ELT(n % 3 + 1, '', ' ', CHAR(9)))
          VARCHAR(9) CHARSET utf16 COLLATE utf16_bin | ELT(n % 4 + 1, 'a', '😀', 'é', '')
          VARCHAR(9) CHARSET cp932 | CONVERT(UNHEX(ELT(n % 4 + 1, '81E0', '8790', 'FA5B', '81E6')) USING cp932)
          BINARY(3) | UNHEX(HEX(n DIV 7 * 2))
          VARBINARY(3) | REPEAT(CHAR(0), n % 4)
          DATE | ELT(n % 5 + 1, '0000-00-00', '2021-02-31', '2021-03-01', '2021-00-00', '2021-02-30')
          DATETIME(6) | ELT(n % 4 + 1, '0000-00-00', '2021-02-31 01:00:00.5', '2021-03-01', '2021-00-00')
          TIMESTAMP(3) | IF(n < 300, '0000-00-00', FROM_UNIXTIME(n DIV 7 / 8))
          TIME(2) | SEC_TO_TIME((n DIV 7 - 70) * 40000.25)
          DOUBLE | n DIV 7 / 3e0
          ENUM('z', 'a', 'm') | n % 3 + 1
          """)
  void everyKeyTypeGivesEachRowOnce(String type, String expression, FollowedDatabase database)
      throws Exception {
    database.execute("SET sql_mode = 'ALLOW_INVALID_DATES'");
    for (String key : List.of("k, id", "k DESC, id", "id DESC, k")) {
      database.execute(
          "DROP TABLE IF EXISTS t",
          "CREATE TABLE t (k " + type + ", id INT, PRIMARY KEY (" + key + "))",
          "INSERT t " + NUMBERS + "SELECT " + expression + ", n FROM s");
      database.checkMirror();
      assertThat(database.formatRows("t")).hasSize(900);
    }
  }

  @Test
  void rowsOfVeryDifferentSizesAreReadOnce(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT PRIMARY KEY, body MEDIUMTEXT) PARTITION BY HASH (id) PARTITIONS 3",
        "INSERT t " + NUMBERS + "SELECT n, REPEAT('x', IF(n % 300 < 5, 300000, 1)) FROM s",
        "CREATE TABLE prefixed (body TEXT, PRIMARY KEY (body(9)))",
        "INSERT prefixed " + NUMBERS + "SELECT CONCAT(n, REPEAT('x', 1000)) FROM s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REBUILD PARTITION high",
        "REORGANIZE PARTITION high INTO (PARTITION q VALUES LESS THAN (800), PARTITION r VALUES LESS THAN MAXVALUE)"
      })
  void partitionThatIsNewerThanTheViewFailsTheScan(String clause, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (9), PARTITION high VALUES LESS THAN MAXVALUE)",
        "INSERT t " + NUMBERS + "SELECT n FROM s");
    try (ReadView view = new ReadView(database.mysql, "orders");
        var allocation = new SnapshotLimits(RowLimit.LARGEST).allocate()) {
      view.start(GtidSet.EMPTY);
      database.execute("DELETE FROM t WHERE id >= 9", "ALTER TABLE t " + clause);
      TableScan scan = view.scanTable("t", database.history.catalog().find("t"), allocation);

      assertThatThrownBy(scan::readChunk)
          .hasMessageFindingMatch("Table definition has changed|Unknown partition");
    }
  }

  @Test
  void tableIsNotLockedBetweenChunks(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t " + NUMBERS + "SELECT n FROM s");
    try (ReadView view = new ReadView(database.mysql, "orders");
        var allocation = new SnapshotLimits(RowLimit.LARGEST).allocate()) {
      view.start(GtidSet.EMPTY);
      TableScan scan = view.scanTable("t", database.history.catalog().find("t"), allocation);
      int rowCount = 0;
      int chunkCount = 0;
      for (boolean isLast = false; !isLast; chunkCount++) {
        Chunk chunk = scan.readChunk();
        rowCount += chunk.rows().size();
        isLast = chunk.isLast();
        database.execute(
            "SET lock_wait_timeout = 1", "ALTER TABLE t ADD KEY (id)", "DELETE FROM t");
      }

      assertThat(chunkCount).isGreaterThan(2);
      assertThat(rowCount).isEqualTo(900);
    }
  }
}
