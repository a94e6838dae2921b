package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.tracker.TableLineage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LegacyRenamesTest {
  @ParameterizedTest
  @CsvSource({"note, remark", ", remark", "remark,"})
  void prunedHistoryPermitsOnlyTheOmissionOfARecordedDrop(
      String droppedName, String expectedColumn) {
    Column key = createColumn(1, "id");
    Column note = createColumn(3, "note");
    var pair =
        new LegacyRenames.Pair(
            "invoice",
            TableDefinition.of(List.of(key, createColumn(2, "remark"), note), List.of()),
            TableDefinition.of(List.of(key, note), List.of()));
    List<TableLineage.Naming> dropped =
        droppedName == null
            ? List.of()
            : List.of(new TableLineage.Naming(2, new ColumnLineage.Name(droppedName, 0)));

    assertThat(
            LegacyRenames.compareHistories(
                pair,
                new TableLineage(0, true, 1, false, List.of()),
                new TableLineage(0, true, 1, false, dropped)))
        .isEqualTo(expectedColumn);
  }

  private static Column createColumn(int id, String name) {
    return Column.of(id, name, ColumnType.INT, true).withLineage(ColumnLineage.ofLegacyColumn(id));
  }
}
