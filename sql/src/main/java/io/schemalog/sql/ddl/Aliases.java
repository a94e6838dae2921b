package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How aliases pass through DDL, which refers to columns by their stored names only. */
public final class Aliases {
  private Aliases() {}

  /**
   * Returns the old names that rollout {@code rolloutId} has kept on a shard and that still exist,
   * each with the name that its table has now. The arguments are those of {@link Revert#plan}.
   */
  public static List<ColumnRename> listKeptNames(
      String rolloutId, List<SavedChange> history, Map<String, TableVersion> tables) {
    List<ColumnRename> renames = new ArrayList<>();
    for (TableTimeline timeline : TableTimeline.listAll(rolloutId, history)) {
      TableTimeline.State before = timeline.steps().getFirst().before();
      TableTimeline.State after = timeline.listOwnSteps().getLast().after();
      TableTimeline.State last = timeline.steps().getLast().after();
      TableVersion current = last == null ? null : tables.get(last.name());
      if (before == null || after == null || last == null || current == null) {
        continue;
      }
      for (Column column : current.definition().columns()) {
        if (hasOldName(after.definition(), column) && !hasOldName(before.definition(), column)) {
          renames.add(new ColumnRename(last.name(), column.visibleName(), column.name()));
        }
      }
    }
    return renames;
  }

  /** Both names are reserved, so they identify the column even after a revert has restored it. */
  private static boolean hasOldName(TableDefinition definition, Column column) {
    Column namesake = definition.findColumn(column.name());
    ColumnAlias alias = column.alias();
    return alias != null && alias.isOldName() && namesake != null && alias.equals(namesake.alias());
  }

  /**
   * Returns {@code columns}, which succeed those of {@code old} by id, with their aliases.
   *
   * @param resetIds the columns that lose their aliases
   * @throws SqlException if a column takes a reserved name, or an aliased column gets a third one
   */
  static List<Column> deriveAliases(
      String table, TableDefinition old, List<Column> columns, Set<Integer> resetIds) {
    if (old.columns().stream().allMatch(column -> column.alias() == null)) {
      return columns;
    }
    List<Column> derived =
        columns.stream()
            .map(column ->
                column.withAlias(
                    resetIds.contains(column.id())
                        ? null
                        : deriveAlias(table, old.findColumnById(column.id()), column.name())))
            .toList();
    for (Column column : derived) {
      ColumnAlias alias = column.alias();
      if (alias != null
          && derived.stream()
              .anyMatch(other -> other.id() != column.id() && other.hasName(alias.name()))) {
        throw DdlErrors.create(
            SqlError.DUPLICATE_COLUMN_NAME,
            "Duplicate column name '%s': --keep-old-names reserves it for column %s.%s until 'rollout complete'",
            alias.name(),
            table,
            column.name());
      }
    }
    return derived;
  }

  private static @Nullable ColumnAlias deriveAlias(
      String table, @Nullable Column predecessor, String newName) {
    ColumnAlias alias = predecessor == null ? null : predecessor.alias();
    if (predecessor == null || alias == null) {
      return null;
    } else if (!alias.isOldName() && alias.name().equals(newName)) {
      return new ColumnAlias(predecessor.name(), true);
    } else if (predecessor.name().equalsIgnoreCase(newName)) {
      return alias;
    }
    throw DdlErrors.create(
        SqlError.ROLLOUT_STOPPED,
        "Column %s.%s has the alias '%s'; complete or revert that rollout before it is renamed to '%s'",
        table,
        predecessor.name(),
        alias.name(),
        newName);
  }

  /** No rollout would complete the aliases of a copy of a table. */
  static TableDefinition removeAliases(TableDefinition definition) {
    return definition.withColumns(
        definition.columns().stream().map(column -> column.withAlias(null)).toList());
  }
}
