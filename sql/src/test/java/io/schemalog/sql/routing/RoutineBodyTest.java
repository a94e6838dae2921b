package io.schemalog.sql.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineBodyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN other(1)",
        "RETURN other /* ( */ (1)",
        "RETURN `other` # comment\n(1)",
        "RETURN `a b`(1)",
        "RETURN `a+`(1)",
        "RETURN archive . concat(1)",
        "RETURN größe(1)",
        "RETURN CONCAT('it's', @a, '')",
        "DO get_lock('a', 0)",
        "BEGIN CALL other; END",
        "BEGIN SET autocommit = 0; END",
        "CREATE TEMPORARY TABLE t LIKE u"
      })
  void bodyMayLeaveState(String body) {
    assertThat(RoutineBody.analyze(body)).isEqualTo(RoutineBody.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN DECLARE a DECIMAL(9, 2); IF (n > 0) THEN RETURN (ROUND(n)); END IF; END | false | false
          RETURN REPLACE (text, 1, 2)                                                   | false | false
          RETURN (SELECT 1e3FROM t)                                                     | false | true
          REPLACE t VALUES (1)                                                          | false | true
          BEGIN START TRANSACTION; INSERT INTO `t` (a) VALUES (1); COMMIT; END          | true  | true
          """)
  void bodyLeavesNoState(String body, boolean endsTransactions, boolean usesTables) {
    assertThat(RoutineBody.analyze(body))
        .isEqualTo(new RoutineBody(false, endsTransactions, usesTables));
  }
}
