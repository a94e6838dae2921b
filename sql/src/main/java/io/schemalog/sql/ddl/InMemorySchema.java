package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A set of table versions that resolved changes can be applied to without a log, for replay and for
 * checking a rollout before it starts. Confined to one thread.
 */
public final class InMemorySchema {
  private final Map<String, TableVersion> tables;
  private long lastIndex;

  public InMemorySchema(Map<String, TableVersion> initialTables) {
    tables = new HashMap<>(initialTables);
    lastIndex = tables.values().stream().mapToLong(TableVersion::index).max().orElse(0);
  }

  /** A read-only view that follows later changes. */
  public Map<String, TableVersion> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  /** Applies the changes of one statement, which was resolved against {@link #getTables}. */
  public void applyChanges(List<TableChange> changes) {
    LogPosition position = new LogPosition(0, 0, ++lastIndex);
    Map<String, TableVersion> replaced = new HashMap<>();
    for (TableChange change : changes) {
      TableVersion old = tables.remove(change.name());
      if (old != null) {
        replaced.put(change.name(), old);
      }
    }
    for (TableChange change : changes) {
      switch (change) {
        case TableChange.Create create ->
            putTable(create.name(), lastIndex, position, 1, create.definition());
        case TableChange.Alter alter -> {
          TableVersion source = requireNonNull(replaced.get(alter.sourceName()));
          putTable(
              alter.name(), source.tableId(), position, source.nextColumnId(), alter.definition());
        }
        case TableChange.Drop _ -> {}
      }
    }
  }

  private void putTable(
      String name,
      long tableId,
      LogPosition position,
      int minNextColumnId,
      TableDefinition definition) {
    int nextColumnId = Math.max(minNextColumnId, definition.maxColumnId() + 1);
    tables.put(name, new TableVersion(tableId, position, nextColumnId, definition));
  }
}
