package io.schemalog.examples;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.SchemaChanged;
import io.schemalog.stream.TableOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A schema change has altered rows in a way that no row event describes. */
final class SnapshotRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private SnapshotRequiredException(String message) {
    super(message);
  }

  /**
   * Throws unless {@code table} keeps its own rows and the values of {@code columns}. Other columns
   * may be added, dropped or moved, and these may be moved or widened.
   */
  static void checkValuesAreKept(ChangedTable table, List<String> columns) {
    columns.forEach(name -> checkValuesAreKept(table, name, name));
  }

  /** Like {@link #checkValuesAreKept(ChangedTable, List)}, for a column that may be renamed. */
  static void checkValuesAreKept(ChangedTable table, String oldName, String newName) {
    TableDefinition before = table.before();
    TableDefinition after = table.after();
    if (!table.name().equals(table.rowSource()) || before == null || after == null) {
      throw new SnapshotRequiredException(
          table.name() + " now has the rows of " + table.rowSource());
    }
    Column oldColumn = before.findColumn(oldName);
    Column newColumn = after.findColumn(newName);
    if (oldColumn == null
        || newColumn == null
        || newColumn.id() != oldColumn.id()
        || !keepsValues(oldColumn.type(), newColumn.type())) {
      throw new SnapshotRequiredException(
          table.name() + "." + oldName + " was replaced or converted");
    }
  }

  /** Throws {@link IllegalStateException} if the rows move to a name that is not read. */
  static void checkTableKeepsItsName(SchemaChanged change) {
    for (TableOperation table : change.operations()) {
      if (table.isRename() && table.after() != null && change.tables().getFirst().after() == null) {
        throw new IllegalStateException(
            table.previousName() + " was renamed to " + table.name() + "; read that table instead");
      }
    }
  }

  /** Throws unless the rows of {@code table} keep their primary keys, as text too. */
  static void checkKeysAreKept(ChangedTable table) {
    List<String> keyColumns = listKeyColumns(table.before());
    if (!keyColumns.equals(listKeyColumns(table.after()))) {
      throw new SnapshotRequiredException(table.name() + " has another primary key");
    }
    checkValuesAreKept(table, keyColumns);
    for (String name : keyColumns) {
      if (getScale(table.before(), name) != getScale(table.after(), name)) {
        throw new SnapshotRequiredException(table.name() + "." + name + " has another scale");
      }
    }
  }

  private static List<String> listKeyColumns(@Nullable TableDefinition definition) {
    return definition == null
        ? List.of()
        : definition.primaryKeyOrdinals().stream()
            .map(ordinal -> definition.columns().get(ordinal).name())
            .toList();
  }

  private static int getScale(@Nullable TableDefinition definition, String column) {
    return requireNonNull(requireNonNull(definition).findColumn(column)).type().scale();
  }

  private static boolean keepsValues(ColumnType source, ColumnType target) {
    return (isExactNumber(source) && isExactNumber(target))
        ? target.scale() >= source.scale()
        : TypeConversion.preservesEncoding(source, target);
  }

  private static boolean isExactNumber(ColumnType type) {
    return type.family() == TypeKind.Family.INTEGER || type.family() == TypeKind.Family.DECIMAL;
  }
}
