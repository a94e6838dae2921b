package io.schemalog.sql.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repair must not do on MySQL. */
final class MysqlRepairTest {
  @Test
  void namesValuesThatDependOnTheSession() {
    TableRepair repair =
        computeRepair(createTable("n TIMESTAMP, c INT"), createTable("n DATETIME, c INT"));

    assertThat(repair.losses()).anyMatch(loss -> loss.contains("converts column t.n"));
  }

  @Test
  void refusesALabelThatMysqlMayNotHaveShown() {
    assertThatThrownBy(() ->
            computeRepair(
                createTable("n INT, c ENUM('a')"), createTable("n INT, c ENUM('a', '?')")))
        .hasMessageContaining("MySQL does not show");
  }

  @ParameterizedTest
  @ValueSource(strings = {"`n` || `n`", "timestampdiff(`DAY`,`n`,`n`)"})
  void refusesAnExpressionThatAnEarlierReleaseMisspelled(String expression) {
    TableDefinition actual = createTable("n INT, c INT");
    TableDefinition intended =
        actual.withColumns(
            List.of(
                actual.columns().getFirst(),
                actual
                    .columns()
                    .getLast()
                    .withGeneration("GENERATED ALWAYS AS (" + expression + ") STORED")));

    assertThatThrownBy(() -> computeRepair(actual, intended))
        .hasMessageContaining("in the recorded expression");
  }

  private static TableRepair computeRepair(TableDefinition actual, TableDefinition intended) {
    return TableRepair.compute(
        "t", actual, intended, Map.of("n", "n", "c", "c"), List.of(), DdlRules.OFFLINE);
  }

  private static TableDefinition createTable(String columns) {
    List<TableChange> changes =
        DdlResolver.parse("CREATE TABLE t (" + columns + ")", DdlRules.OFFLINE)
            .resolve(Map.of(), Instant.EPOCH);
    return ((TableChange.Create) changes.getFirst()).definition();
  }
}
