package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The rename of one column. */
public record ColumnRename(String table, String oldName, String newName) {
  /** Returns the renames that the aliases of {@code definition} stand for. */
  public static List<ColumnRename> listAliased(String table, TableDefinition definition) {
    return listAliased(table, definition, _ -> true);
  }

  /** Does the same for the aliases that {@code filter} accepts. */
  public static List<ColumnRename> listAliased(
      String table, TableDefinition definition, Predicate<ColumnAlias> filter) {
    List<ColumnRename> renames = new ArrayList<>();
    for (Column column : definition.columns()) {
      ColumnAlias alias = column.alias();
      if (alias != null && filter.test(alias)) {
        renames.add(
            new ColumnRename(
                table, column.visibleName(), alias.isOldName() ? column.name() : alias.name()));
      }
    }
    return renames;
  }
}
