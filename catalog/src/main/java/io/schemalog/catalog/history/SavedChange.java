package io.schemalog.catalog.history;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.LogPosition;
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

  /** Returns the id that its sender gave the change, without a GTID that MySQL has added. */
  public String requestedId() {
    int index = changeId.indexOf(" " + SchemaChange.GTID_PREFIX);
    return index < 0 ? changeId : changeId.substring(0, index);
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
