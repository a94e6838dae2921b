package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * For each pair of types and each unusual value, a mirror is exact after the conversion or marked.
 * {@code -Dbinlog.conversionStep=1} runs all cases.
 */
@ExtendWith(MysqlExtension.class)
final class ConversionMatrixTest {
  private static final List<String> TYPES =
      List.of(
          """
          TINYINT; INT(5) ZEROFILL; BIGINT UNSIGNED; BIGINT; DECIMAL(8,2); DECIMAL(30,0) ZEROFILL; FLOAT; DOUBLE; \
          FLOAT(7,2); YEAR; CHAR(6); CHAR(4) CHARSET latin1; VARCHAR(4) CHARSET ascii; VARCHAR(30); \
          VARCHAR(9) CHARSET cp1250; TINYTEXT CHARSET utf8mb3; BINARY(4); VARBINARY(30); BLOB; ENUM('a','2','é'); \
          ENUM('','A','a','1') COLLATE utf8mb4_bin; SET('a','2','é'); SET('1','é','A','a','2') COLLATE latin1_bin\
          """
              .split("; "));
  private static final List<String> VALUES =
      List.of(
          "0; 3; -1; 1.5; 69; 18446744073709551615; ''; ' '; 'a '; 'A'; 'é'; '2'; ' 1e1 '; 'a,2'; x'3700'; x'81'"
              .split("; "));

  @Test
  void mirrorIsExactOrMarked(FollowedDatabase database) throws Exception {
    int step = Integer.getInteger("binlog.conversionStep", 17);
    int caseIndex = 0;
    int convertedCount = 0;
    List<String> failures = new ArrayList<>();
    for (String from : TYPES) {
      for (String to : TYPES) {
        for (String value : VALUES) {
          try {
            if (caseIndex++ % step == 0 && tryConvert(from, to, value, database)) {
              database.checkMirror();
              convertedCount++;
            }
          } catch (SqlException | AssertionError failure) {
            failures.add(
                "%s from %s to %s: %s"
                    .formatted(value, from, to, failure.getMessage().replace('\n', ' ')));
            database.reset();
          }
        }
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(convertedCount - database.unloggedCauses.size()).isGreaterThan(caseIndex / step / 5);
  }

  private static boolean tryConvert(String from, String to, String value, FollowedDatabase database)
      throws SQLException {
    database.execute(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (c " + from + ") ENGINE InnoDB",
        "INSERT IGNORE t VALUES (" + value + ")");
    try {
      database.execute("ALTER TABLE t MODIFY c " + to);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
