package io.schemalog.workload.consume;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EventCheckerTest {
  private static final Table TABLE = Table.ofIndex(4);
  private static final TableDefinition DEFINITION = define(TABLE.columns());

  private final Violations violations = new Violations();
  private final EventChecker checker = new EventChecker(1, violations);

  @Test
  void acceptsConsecutiveUpdates() {
    checkUpdate(1, DEFINITION, 0, 1);
    checkUpdate(2, DEFINITION, 1, 2);
    assertThat(violations.getSummaries()).isEmpty();
    assertThat(checker.getRevision()).isEqualTo(2);
  }

  @Test
  void detectsDefinitionWithExchangedColumnsOfOneType() {
    List<DatasetColumn> columns = new ArrayList<>(TABLE.columns());
    Collections.swap(
        columns, columns.indexOf(DatasetColumn.BUYER_ID), columns.indexOf(DatasetColumn.SELLER_ID));
    checkUpdate(1, define(columns), 0, 1);
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.WRONG_EVENT);
  }

  @Test
  void detectsSkippedUpdate() {
    checkUpdate(1, DEFINITION, 0, 1);
    checkUpdate(3, DEFINITION, 2, 3);
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.STREAM_GAP);
  }

  @Test
  void detectsRepeatedPosition() {
    checkUpdate(1, DEFINITION, 0, 1);
    checkUpdate(1, DEFINITION, 1, 2);
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.STREAM_GAP);
  }

  private void checkUpdate(
      long index, TableDefinition definition, long revisionBefore, long revisionAfter) {
    checker.checkEvent(
        new ChangeEvent.RowChanged(
            new LogPosition(0, 1, index),
            0,
            true,
            0,
            TABLE.name(),
            ChangeEvent.Operation.UPDATE,
            new Row(definition, encodeRow(revisionBefore)),
            new Row(definition, encodeRow(revisionAfter))));
  }

  private static byte[] encodeRow(long revision) {
    return RowCodec.encode(
        DEFINITION.columnTypes(),
        TABLE.columns().stream().map(column -> createValue(column, revision)).toArray());
  }

  private static Object createValue(DatasetColumn column, long revision) {
    long value = column.computeValue(TABLE.index(), 9, revision);
    return switch (column.getType()) {
      case INT, BIGINT -> value;
      case DECIMAL -> BigDecimal.valueOf(value, 2);
      case VARCHAR -> column.getName() + "-" + value;
      case DATETIME ->
          LocalDateTime.parse(Long.toString(value), DateTimeFormatter.ofPattern("uuuuMMddHHmmss"));
    };
  }

  private static TableDefinition define(List<DatasetColumn> columns) {
    return TableDefinition.of(
        IntStream.range(0, columns.size())
            .mapToObj(ordinal ->
                Column.of(
                    ordinal + 1,
                    columns.get(ordinal).getName(),
                    getType(columns.get(ordinal)),
                    false))
            .toList(),
        List.of());
  }

  private static ColumnType getType(DatasetColumn column) {
    return switch (column.getType()) {
      case INT, BIGINT -> ColumnType.BIGINT;
      case DECIMAL -> ColumnType.decimal(12, 2);
      case VARCHAR -> ColumnType.varchar(48);
      case DATETIME -> ColumnType.of(TypeKind.DATETIME);
    };
  }
}
