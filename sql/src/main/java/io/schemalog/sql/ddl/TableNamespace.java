package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.value.ValueCoercion;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one statement touches, as it proceeds. Only the net effect on each name becomes a
 * change, so intermediate names are never visible and a failing step leaves nothing behind.
 * Confined to one thread.
 */
public final class TableNamespace {

  /** {@code sourceName} is the name that held the rows before the statement, or null if new. */
  private record Table(
      @Nullable String sourceName, TableDefinition definition, long autoIncrementStart) {}

  private final List<String> names;
  private final Map<String, TableVersion> before;
  private final Map<String, Table> current = new HashMap<>();

  public TableNamespace(List<String> names, Map<String, TableVersion> before) {
    this.names = names;
    this.before = before;
    for (String name : names) {
      TableVersion version = before.get(name);
      if (version != null) {
        current.put(name, new Table(name, version.definition(), 0));
      }
    }
  }

  boolean containsTable(String name) {
    return current.containsKey(name);
  }

  /** The version of {@code name} before the statement. */
  TableVersion getVersion(String name) {
    TableVersion version = before.get(name);
    if (version == null) {
      throw createNoSuchTable(name);
    }
    return version;
  }

  void checkNameIsFree(String name) {
    DdlLimits.checkName(name, "table", SqlError.WRONG_TABLE_NAME);
    if (containsTable(name)) {
      throw DdlErrors.create(SqlError.TABLE_EXISTS, "Table '%s' already exists", name);
    }
  }

  /** Gives {@code name} a new, empty table. */
  public void replaceTable(String name, TableDefinition definition, long autoIncrementStart) {
    current.put(name, new Table(null, definition, autoIncrementStart));
  }

  public void alterTable(String name, TableDefinition definition, long autoIncrementStart) {
    current.put(name, new Table(name, definition, autoIncrementStart));
  }

  public void dropTable(String name) {
    current.remove(name);
  }

  public void renameTable(String from, String to) {
    checkNameIsFree(to);
    Table table = current.remove(from);
    if (table == null) {
      throw createNoSuchTable(from);
    }
    current.put(
        to,
        new Table(
            table.sourceName(),
            ConstraintListBuilder.renameTable(table.definition(), from, to),
            table.autoIncrementStart()));
  }

  public List<TableChange> computeChanges(Instant now) {
    List<TableChange> changes = new ArrayList<>();
    for (String name : names) {
      TableVersion old = before.get(name);
      long expectedIndex = old == null ? TableChange.ABSENT : old.index();
      Table table = current.get(name);
      if (table == null) {
        if (old != null) {
          changes.add(new TableChange.Drop(name, expectedIndex));
        }
      } else if (table.sourceName() == null) {
        changes.add(
            new TableChange.Create(
                name, expectedIndex, table.definition(), table.autoIncrementStart()));
      } else if (old == null || !table.equals(new Table(name, old.definition(), 0))) {
        TableDefinition source = getVersion(table.sourceName()).definition();
        changes.add(
            new TableChange.Alter(
                name,
                expectedIndex,
                table.sourceName(),
                table.definition(),
                computeFillValues(source, table.definition(), now),
                table.autoIncrementStart()));
      }
    }
    return changes;
  }

  private static List<FillValue> computeFillValues(
      TableDefinition source, TableDefinition target, Instant now) {
    List<FillValue> fillValues = new ArrayList<>();
    int maxSourceId = source.maxColumnId();
    for (Column column : target.columns()) {
      Object value = column.id() > maxSourceId ? computeFillValue(column, now) : null;
      if (value != null) {
        fillValues.add(new FillValue(column.id(), value));
      }
    }
    return fillValues;
  }

  private static @Nullable Object computeFillValue(Column column, Instant now) {
    ColumnType type = column.type();
    return switch (column.defaultValue()) {
      case ColumnDefault.Literal literal -> literal.value();
      case ColumnDefault.CurrentTimestamp _ -> {
        // NOW() truncates to the column's precision, whereas storing a value would round.
        int unitNanos = Math.powExact(10, 9 - type.scale());
        yield LocalDateTime.ofEpochSecond(
            now.getEpochSecond(), now.getNano() / unitNanos * unitNanos, ZoneOffset.UTC);
      }
      case ColumnDefault.None _, ColumnDefault.Null _, ColumnDefault.Expression _ ->
          column.nullable() ? null : ValueCoercion.getImplicitDefault(type);
    };
  }

  private static SqlException createNoSuchTable(String name) {
    return DdlErrors.create(SqlError.NO_SUCH_TABLE, "Table '%s' doesn't exist", name);
  }
}
