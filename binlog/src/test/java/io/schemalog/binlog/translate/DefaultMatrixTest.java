package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.source.UnfollowableException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * For each session, type and spelling of a default, a mirror is exact after adding the column, or
 * marked. {@code -Dbinlog.defaultStep=1} runs all cases.
 */
@ExtendWith(MysqlExtension.class)
final class DefaultMatrixTest {
  private static final List<String> TYPES =
      List.of(
          """
          INT; DECIMAL(30,2); DOUBLE; YEAR; BIT(40); VARBINARY(30); BLOB; VARCHAR(30); CHAR(30) CHARSET latin1; \
          VARCHAR(30) CHARSET gbk; VARCHAR(30) CHARSET utf16; TEXT CHARSET cp1251; ENUM('a','1','é'); SET('a','1','é'); \
          JSON; DATE; DATETIME(1); TIME\
          """
              .split("; "));
  private static final List<String> LITERALS =
      List.of(
          """
          0x31; b'110001'; x''; 0xD6D0; _binary'1'; _binary 0x31; _binary'é'; 'é'; 'ж'; N'é'; _utf8mb4'é'; _latin1'é'; \
          _cp1251'ж'; _gbk 0xD6D0; _utf16 0x0031; '1'; 2; TRUE; -0.0; 1.50; 1e1; '2021-01-02-10-00-00'; '21@1@2'; 101\
          """
              .split("; "));

  @ParameterizedTest
  @CsvSource({
    "utf8mb4,utf8mb4",
    "latin1,latin1",
    "cp1251,cp1251",
    "latin1,utf8mb4",
    "utf8mb4,cp1251",
    "binary,binary"
  })
  void mirrorIsExactOrMarked(String client, String connection, FollowedDatabase database)
      throws Exception {
    int step = Integer.getInteger("binlog.defaultStep", 7);
    int caseIndex = 0;
    int addedCount = 0;
    List<String> failures = new ArrayList<>();
    for (String type : TYPES) {
      for (String literal :
          LITERALS.stream().flatMap(text -> Stream.of(text, "(" + text + ")")).toList()) {
        if (caseIndex++ % step != 0) {
          continue;
        }
        database.execute(
            "SET character_set_client = %s, character_set_connection = %s"
                .formatted(client, connection),
            "DROP TABLE IF EXISTS t",
            "CREATE TABLE t (n INT) ENGINE InnoDB",
            "INSERT t VALUES (1)");
        try {
          database.execute("ALTER TABLE t ADD c " + type + " DEFAULT " + literal);
        } catch (SQLException _) {
          continue;
        }
        try {
          database.checkMirror();
          addedCount++;
        } catch (UnfollowableException | AssertionError failure) {
          failures.add(
              "%s DEFAULT %s: %s"
                  .formatted(type, literal, failure.getMessage().replace('\n', ' ')));
          database.reset();
        }
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(addedCount - database.unloggedCauses.size()).isGreaterThan(caseIndex / step / 5);
  }
}
