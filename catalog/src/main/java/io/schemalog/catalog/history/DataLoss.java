package io.schemalog.catalog.history;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TypeConversion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a change discards stored values. Immutable. */
public final class DataLoss {
  /** Equals no value. */
  public static final Object NO_VALUE = new Object();

  /** {@code unwrittenValue} is what a row has in the column until a statement sets it. */
  private record DroppedColumn(int ordinal, Column column, @Nullable Object unwrittenValue) {}

  private final String table;
  private final List<DroppedColumn> droppedColumns = new ArrayList<>();

  /** Prepares to check rows of version {@code source} for values that {@code alter} drops. */
  public DataLoss(
      SchemaHistory history, RolloutArchive archive, TableVersion source, TableChange.Alter alter) {
    this.table = alter.sourceName();
    List<Column> columns = source.definition().columns();
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      Column column = columns.get(ordinal);
      if (alter.definition().findColumnById(column.id()) == null) {
        droppedColumns.add(
            new DroppedColumn(
                ordinal, column, findUnwrittenValue(history, archive, source, column)));
      }
    }
  }

  /** Returns whether {@code changes} to {@code tables} discard or round a value for some rows. */
  public static boolean isPossible(Map<String, TableVersion> tables, List<TableChange> changes) {
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        TableVersion source = tables.get(alter.sourceName());
        if (source == null || canLoseValue(source.definition(), alter)) {
          return true;
        }
      }
    }
    return !listDiscardedTables(changes).isEmpty();
  }

  private static boolean canLoseValue(TableDefinition source, TableChange.Alter alter) {
    return RowConverter.between(source, alter.definition(), alter.fillValues()).canFail()
        || source.columns().stream()
            .anyMatch(column -> alter.definition().findColumnById(column.id()) == null);
  }

  /** Returns the names whose rows {@code changes} drop or truncate. */
  public static List<String> listDiscardedTables(List<TableChange> changes) {
    Set<String> names = new LinkedHashSet<>();
    changes.stream()
        .filter(change -> change.expectedIndex() != TableChange.ABSENT)
        .forEach(change -> names.add(change.name()));
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        names.remove(alter.sourceName());
      }
    }
    return List.copyOf(names);
  }

  public static SqlException createError(String subject) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED, subject + " would be discarded; that needs --allow-breaking");
  }

  public boolean dropsColumns() {
    return !droppedColumns.isEmpty();
  }

  /** Returns an error if a statement has set one of the dropped columns in {@code row}. */
  public @Nullable SqlException findViolation(RowCursor row) {
    for (DroppedColumn dropped : droppedColumns) {
      Object value = row.seek(dropped.ordinal()).getValue(dropped.column().type());
      if (!Objects.deepEquals(value, dropped.unwrittenValue())) {
        return createError("The values of column %s.%s".formatted(table, dropped.column().name()));
      }
    }
    return null;
  }

  /**
   * Returns the value that existing rows got when {@code column} of {@code version} was added, or
   * {@link #NO_VALUE} if that change is unknown. A later default is a value that a statement may
   * have set.
   */
  public static @Nullable Object findUnwrittenValue(
      SchemaHistory history, RolloutArchive archive, TableVersion version, Column column) {
    for (TableVersion later = version; ; ) {
      SavedChange retained = history.findChange(later.index());
      SavedChange change = retained != null ? retained : archive.findLatestChange(later);
      if (change == null) {
        return NO_VALUE;
      }
      TableTransition transition = getTransition(change, later.tableId());
      TableDefinition definition = requireNonNull(transition.after()).definition();
      Column added = definition.findColumnById(column.id());
      String sourceName = transition.sourceName();
      TableVersion earlier =
          (sourceName == null ? transition : requireNonNull(change.findTable(sourceName))).before();
      boolean continuesColumns =
          earlier != null && (sourceName != null || earlier.definition().equals(definition));
      // A table that no rollout has created may have been read from MySQL, with its rows.
      if (added == null || (!continuesColumns && change.rolloutId() == null)) {
        return NO_VALUE;
      } else if (earlier == null || earlier.definition().findColumnById(column.id()) == null) {
        return convertFillValue(transition, added, column);
      }
      later = earlier;
    }
  }

  private static TableTransition getTransition(SavedChange change, long tableId) {
    return change.tables().stream()
        .filter(table -> table.after() != null && table.after().tableId() == tableId)
        .findFirst()
        .orElseThrow();
  }

  private static @Nullable Object convertFillValue(
      TableTransition addition, Column added, Column column) {
    Object value =
        added.defaultValue() instanceof ColumnDefault.Literal literal ? literal.value() : null;
    for (FillValue fill : addition.fillValues()) {
      if (fill.columnId() == column.id()) {
        value = fill.value();
      }
    }
    try {
      return value == null
          ? null
          : TypeConversion.convert(value, added.type(), column.type(), column.name());
    } catch (SqlException _) {
      return NO_VALUE;
    }
  }
}
