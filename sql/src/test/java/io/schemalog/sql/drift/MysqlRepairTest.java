package io.schemalog.sql.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a repair must not do on MySQL. */
final class MysqlRepairTest {
  @Test
  void namesValuesThatDependOnTheSession() {
    TableRepair repair =
        computeRepair(createTable("n TIMESTAMP, c INT"), createTable("n DATETIME, c INT"));

    assertThat(repair.losses()).anyMatch(loss -> loss.contains("converts column t.n"));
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
