package io.schemalog.sql.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.sql.parser.SqlDialect;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TriggerBodyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET NEW.changed = NOW(), NEW.name = REPLACE(NEW.name, 'insert', '')",
        "IF (NEW.k = 0 OR OLD.k IN (1, 2)) THEN SIGNAL SQLSTATE '45000'; END IF",
        "BEGIN DECLARE n DECIMAL(5, 2); SET NEW.v = NEW.k + 1; /* UPDATE t */ END"
      })
  void triggerOfItsOwnRowKeepsToThePlacement(String body) {
    assertThat(findEscape(body)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET NEW.k = NEW.k + 1                          | assigns k
          SET NEW.v = 1, new.`K` := 2                    | assigns K
          INSERT INTO audit VALUES (NEW.k)               | other tables
          REPLACE audit SET k = NEW.k                    | other tables
          SET NEW.v = (SELECT COUNT(*) FROM t)           | other tables
          SET NEW.v = next_number()                      | calls next_number
          SET NEW.v = orders.abs(1)                      | calls abs
          SET NEW.v = @author                            | variable
          SET NEW.v = LAST_INSERT_ID()                   | LAST_INSERT_ID
          """)
  void escapeIsNamed(String body, String expected) {
    assertThat(findEscape(body)).contains(expected);
  }

  private static String findEscape(String body) {
    return TriggerBody.findEscape(body, SqlDialect.DEFAULT, "k"::equalsIgnoreCase);
  }
}
