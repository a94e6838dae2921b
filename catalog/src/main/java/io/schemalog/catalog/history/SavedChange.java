package io.schemalog.catalog.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A committed schema change that had an effect. */
public record SavedChange(
    LogPosition position,
    String changeId,
    String ddl,
    @Nullable String rolloutId,
    List<TableTransition> tables) {
  public SavedChange {
    tables = List.copyOf(tables);
  }

  /** See {@link SchemaChange#getRequestedId}. */
  public String requestedId() {
    return SchemaChange.getRequestedId(changeId);
  }

  public long index() {
    return position.index();
  }

  public @Nullable TableTransition findTable(String name) {
    for (TableTransition table : tables) {
      if (table.name().equals(name)) {
        return table;
      }
    }
    return null;
  }
}
