package io.schemalog.catalog.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LineagesTest {
  private static final TableDefinition ORIGINAL =
      TableDefinition.of(List.of(Column.of(1, "price", ColumnType.INT, true)), List.of());

  @Test
  void aRenameBackRestoresTheFingerprint() {
    assertThat(renameColumn(renameColumn(ORIGINAL, "cost"), "price")).isEqualTo(ORIGINAL);
  }

  @Test
  void aChangeOfCaseIsNoConflict() {
    assertThat(
            ColumnCorrespondence.between(ORIGINAL, renameColumn(ORIGINAL, "Price")).getConflicts())
        .isEmpty();
  }

  @Test
  void aLineageStaysBoundedAndKeepsItsOrigin() {
    TableDefinition renamed = ORIGINAL;
    for (int number = 0; number < 1000; number++) {
      renamed = renameColumn(renamed, "price" + number);
    }

    assertThat(renamed.columns().getFirst().lineage().formerNames())
        .hasSize(Lineages.MAX_FORMER_NAME_COUNT);
    assertThat(ColumnCorrespondence.between(ORIGINAL, renamed).getConflicts()).hasSize(1);
  }

  private static TableDefinition renameColumn(TableDefinition definition, String name) {
    List<Column> columns = List.of(definition.columns().getFirst().withName(name));
    return definition.withColumns(Lineages.deriveLineages(definition, columns, Set.of()));
  }
}
