package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.syntax.DdlParser;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a real server shows is found equal to what was asked for, and to nothing else. */
@ExtendWith(MysqlExtension.class)
final class TableInspectorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          PARTITION BY HASH (%s)                                                       | n DIV 256        | n
          PARTITION BY HASH (%s)                                                       | +n MOD 7 + (+3)  | n % 8 + 3
          PARTITION BY HASH (%s)                                                       | MOD(n, 0x10)     | n
          PARTITION BY HASH (%s)                                                       | Year(t.d)        | MONTH(d)
          PARTITION BY HASH (%s)                                                       | EXTRACT(DAY FROM d) | n
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN %s COMMENT 'a\\n) b') | (-1000)          | MAXVALUE
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (TO_DAYS(%s)))          | '2027-02-01'     | '2027-01-01'
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (UNIX_TIMESTAMP(%s)))   | '2027-02-01'     | '2027-01-01'
          PARTITION BY RANGE COLUMNS (d) (PARTITION p VALUES LESS THAN (%s))           | '2027-2-01'      | '2027-01-01'
          PARTITION BY LIST (n) (PARTITION p VALUES IN (%s))                           | 2, NULL, 1       | 1, 2
          PARTITION BY LIST (n) (PARTITION %s VALUES IN (1 + 1, 0x10 + 0))             | p                | q
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (%s))                   | 10 * 100         | 10
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (%s))                   | 0x10 + 0         | maxvalue
          PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (TO_SECONDS(%s)))       | '2027-02-01 01:00' | '2027-02-01'
          PARTITION BY RANGE COLUMNS (d) (PARTITION p VALUES LESS THAN (%s))           | _latin1 '2027-02-01' | '2027-01-01'
          PARTITION BY RANGE COLUMNS (n, d) (PARTITION p VALUES LESS THAN (%s, maxvalue)) | ABS(-2)       | 1
          PARTITION BY LIST (n) (PARTITION p VALUES IN (%s))                           | 2 * (4 + 1), null, 1 + 1, 7, +3, - 1 | 10, NULL, 4, 7, 3, -1
          PARTITION BY LIST COLUMNS (n, d) (PARTITION p VALUES IN ((3, NULL), (%s)))   | 1 + 1, "2027-01-01" | 2, '2027-01-02'
          PARTITION BY LIST (n) (PARTITION p VALUES IN (1, %s))                        | (1 + 1) * 2      | 2
          MODIFY d CHAR(1) COLLATE utf8mb4_bin PARTITION BY LIST COLUMNS (d) (PARTITION p VALUES IN (%s)) | 'é' | 'e'
          TABLESPACE %s                                                                | innodb_file_per_table | innodb_system
          AUTOEXTEND_SIZE = %s                                                         | 4M               | 0
          STATS_SAMPLE_PAGES = %s                                                      | 0x10             | 10
          STATS_PERSISTENT = %s                                                        | 0                | DEFAULT
          AVG_ROW_LENGTH = %s                                                          | 1.5              | 0
          MAX_ROWS = %s                                                                | 99999999999      | 0
          CHECKSUM = %s                                                                | 5                | 0
          COMPRESSION = %s                                                             | 'none'           | 'zlib'
          KEY_BLOCK_SIZE = %s                                                          | 0                | 8
          """)
  void storageIsMissingOnlyAfterItsUndo(
      String clause, String value, String otherValue, FollowedDatabase database) throws Exception {
    String sql = "ALTER TABLE t " + clause.replace("%s", value);
    StorageTracker tracker = new StorageTracker();
    tracker.applyStatement(DdlParser.parseStatement(sql), true);
    TableStorage expected = tracker.getTables().get("t");

    database.execute("CREATE TABLE t (n INT, d DATE)", sql);
    assertThat(listMissing(expected, database)).isEmpty();
    database.execute("ALTER TABLE t " + clause.replace("%s", otherValue));
    assertThat(listMissing(expected, database)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CHAR(9) DEFAULT '%s'                  | £ | €
          CHAR(9) DEFAULT '%s'                  | 👍 | 👎
          CHAR(9) CHARSET latin1 DEFAULT '%s'   | é | Ã©
          CHAR(9) AS (CONCAT(n, _utf8mb4'%s'))  | Ã© | é
          INT AS (NOT n LIKE '%s')              | é | è
          CHAR(9) AS (CONCAT(n, '%s'))          | 👍 | é
          TEXT DEFAULT ('%s')                   | é | è
          ENUM('%s')                            | 👍 | é
          """)
  void nonAsciiTextDiffersOnlyAfterUnloggedDdl(
      String column, String text, String otherText, FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE t (n INT, c " + column.replace("%s", text) + ")");
    assertThat(inspectTable(database).differingParts()).isEmpty();
    database.execute(
        "SET sql_log_bin = 0", "ALTER TABLE t MODIFY c " + column.replace("%s", otherText));
    assertThat(inspectTable(database).differingParts()).containsOnly("column c");
  }

  private static List<String> listMissing(TableStorage expected, FollowedDatabase database)
      throws Exception {
    TableStorage actual = TableStorage.parse(inspectTable(database).options());
    Map<String, String> conditions = expected.mapConditions(actual);
    return Stream.concat(
            expected.listMissing(actual, 0).stream(),
            new TableInspector(database.session, database.mysql, "orders")
                .listFalseConditions(conditions.keySet()).stream().map(conditions::get).distinct())
        .toList();
  }

  private static InspectedTable inspectTable(FollowedDatabase database) throws Exception {
    database.follow(Integer.MAX_VALUE);
    return new TableInspector(database.session, database.mysql, "orders")
        .inspectTable("t", database.history.catalog().find("t"));
  }
}
