package io.schemalog.catalog.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Definitions that earlier releases stored, written as names followed by column ids. */
class LegacyColumnsTest {
  @ParameterizedTest
  @CsvSource({
    "an addition,                                a2,    a2 b3, false",
    "one restored column,                        a2 b3, a4 b3, false",
    "a rename,                                   a2,    b2,    true",
    "a rename of a restored column,              a2,    b3,    true",
    "a swap,                                     a2 b3, b2 a3, true",
    "a swap of restored columns or none,         a2 b3, a5 b4, true",
    "a rename onto a dropped name with other ids, y5 x7, y6,   true"
  })
  void conflictsUnlessIdsRuleOutARename(
      String description, String first, String second, boolean hasConflict) {
    List<ColumnConflict> conflicts =
        ColumnCorrespondence.between(parseDefinition(first), parseDefinition(second))
            .getConflicts();

    assertThat(!conflicts.isEmpty()).as(description).isEqualTo(hasConflict);
    assertThat(conflicts).allMatch(conflict -> conflict.describe().contains("RENAME COLUMN"));
  }

  @Test
  void decodesTheIdFloorsOfAnEarlierRollout() {
    ColumnAlignment alignment = ColumnAlignment.decode(new ByteReader(new byte[] {1, 1, 't', 7}));

    assertThat(alignment).isEqualTo(new ColumnAlignment(Map.of("t", 7), Map.of()));
  }

  private static TableDefinition parseDefinition(String text) {
    return TableDefinition.of(
        Arrays.stream(("k1 " + text).split(" ", -1))
            .map(column -> {
              int id = Integer.parseInt(column.substring(1));
              return Column.of(id, column.substring(0, 1), ColumnType.INT, true)
                  .withLineage(ColumnLineage.ofLegacyColumn(id));
            })
            .toList(),
        List.of());
  }
}
