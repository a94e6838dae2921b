package io.schemalog.sql.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlRules;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A repair on MySQL names the values that it replaces, also if no type becomes narrower. */
class RepairLossTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n INT, total INT                  | n INT, total INT AS (n * 2) STORED | replaces the values of column t.total
          n INT, total INT AS (n) STORED    | n INT, total INT AS (n * 2) STORED | replaces the values of column t.total
          id INT PRIMARY KEY                | id INT PRIMARY KEY AUTO_INCREMENT  | replaces 0 and NULL in column t.id
          n INT, text CHAR(30) AS (n) STORED | n DECIMAL(20,2), text CHAR(30) AS (n) STORED | computes column t.text
          due TIMESTAMP NULL                | due TIMESTAMP NOT NULL             | can replace NULL
          """)
  void replacedValuesAreALoss(String actual, String intended, String expected) {
    assertThat(listLosses(actual, intended)).singleElement().asString().startsWith(expected);
  }

  @Test
  void keptValuesAreNoLoss() {
    assertThat(listLosses("n INT, total INT AS (n) STORED", "n INT DEFAULT 1, total INT"))
        .isEmpty();
  }

  private static List<String> listLosses(String actualColumns, String intendedColumns) {
    TableDefinition actual = createDefinition(actualColumns);
    return TableRepair.compute(
            "t",
            actual,
            createDefinition(intendedColumns),
            actual.columns().stream().collect(Collectors.toMap(Column::name, Column::name)),
            List.of(),
            DdlRules.OFFLINE)
        .losses();
  }

  private static TableDefinition createDefinition(String columns) {
    return ModelCluster.replayFile("CREATE TABLE t (" + columns + ")").findDefinition("t");
  }
}
