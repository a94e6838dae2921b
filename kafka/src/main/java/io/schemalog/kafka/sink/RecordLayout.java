package io.schemalog.kafka.sink;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How records describe the rows of one version of a table. Immutable. */
public final class RecordLayout {
  /** A sink's column can have {@code limit}, which does not hold the type at {@code ordinal}. */
  record LimitedColumn(int ordinal, TextLimit limit) {}

  private final TableDefinition definition;
  private final List<Column> columns;
  private final List<LimitedColumn> limitedColumns;

  RecordLayout(
      TableDefinition definition, List<Column> columns, List<LimitedColumn> limitedColumns) {
    this.definition = definition;
    this.columns = columns;
    this.limitedColumns = limitedColumns;
  }

  /** Returns the layout that has the types of {@code definition} itself. */
  public static RecordLayout of(TableDefinition definition) {
    return new RecordLayout(definition, definition.columns(), List.of());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordLayout layout
        && definition.equals(layout.definition)
        && columns.equals(layout.columns)
        && limitedColumns.equals(layout.limitedColumns);
  }

  /** Takes constant time, since each row's layout is looked up. */
  @Override
  public int hashCode() {
    return definition.hashCode();
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  /** Returns the definition's columns, some with a type for {@link SinkColumns#widenValue}. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Throws {@link SinkException} if a sink could cut a text of {@code row} without an error. */
  public void checkRow(ChangeEvent.RowChanged row) {
    Row after = row.after();
    for (LimitedColumn column : limitedColumns) {
      if (after != null
          && after.get(column.ordinal()) instanceof String value
          && column.limit().cutsValue(value)) {
        throw new SinkException(
            ("A row at position %s has trailing white space in column %s of table %s, which a sink that has created the column as %s would cut."
                    + " Widen the column in the sinks, and restart the task with the table in accept.type.changes.")
                .formatted(
                    row.position(),
                    columns.get(column.ordinal()).name(),
                    row.table(),
                    column.limit().toType().toSql()));
      }
    }
  }
}
