package io.schemalog.sql.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.HistoryErrors;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  @ValueSource(strings = {"`n` || `n`", "((`n` > 1 && `n`) > 2)", "timestampdiff(`DAY`,`n`,`n`)"})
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

  @ParameterizedTest
  @CsvSource({"index k, true, false", "column n, true, true", "column n, false, false"})
  void copiesNoPartThatTheMajorityMayHaveMisrecorded(
      String differingPart, boolean isInspected, boolean isRepaired) {
    TableOrigins origins = new TableOrigins.Builder().build();
    NavigableMap<Integer, RepairPlanner.Shard> shards = new TreeMap<>();
    shards.put(
        0,
        new RepairPlanner.Shard(
            Map.of("t", createTable("n INT, c TEXT, FULLTEXT k (c)")), origins));
    shards.put(1, new RepairPlanner.Shard(Map.of("t", createTable("n INT, c TEXT")), origins));
    RepairPlanner.ClauseReader reader =
        new RepairPlanner.ClauseReader() {
          @Override
          public @Nullable Map<String, String> readClauses(int shard, String table) {
            return isInspected ? Map.of() : null;
          }

          @Override
          public HistoryErrors readErrors(int shard, String table) {
            return new HistoryErrors(
                List.of(new HistoryErrors.Difference(table, differingPart, 0)), true, Map.of());
          }
        };

    String script =
        new RepairPlanner(shards, null, DdlRules.OFFLINE, true, reader)
            .planRepair(Map.of())
            .format();

    assertThat(script.contains("ADD FULLTEXT")).as(script).isEqualTo(isRepaired);
    assertThat(script.contains("not repaired")).as(script).isEqualTo(!isRepaired);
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
