package io.schemalog.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoggedRowsTest {
  @ParameterizedTest
  @CsvSource({"definitions@1, true", "c1, false"})
  void tableOfTheFirstDefinitionsDoesNotCountAsEmpty(String changeId, boolean expected) {
    TableDefinition definition =
        TableDefinition.of(
            List.of(Column.of(1, "id", ColumnType.INT, false)),
            List.of(IndexDefinition.primaryKey(1)));
    var tables = List.of(new ChangeEvent.ChangedTable("t", null, definition, null));
    var change =
        new ChangeEvent.SchemaChanged(new LogPosition(0, 1, 2), 5, changeId, "--", null, tables);

    assertThat(LoggedRows.hasUnloggedRows(change, "t")).isEqualTo(expected);
  }
}
