package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How aliases pass through DDL, which refers to columns by their stored names only. */
final class Aliases {
  private Aliases() {}

  /**
   * Returns {@code columns}, which succeed those of {@code old} by id, with their aliases.
   *
   * @param resetIds the columns that lose their aliases
   * @param isExecuted whether MySQL has run the statement, so that a conflict ends the alias
   * @throws SqlException if a column takes a reserved name, or an aliased column gets a third one
   */
  static List<Column> deriveAliases(
      String table,
      TableDefinition old,
      List<Column> columns,
      Set<Integer> resetIds,
      boolean isExecuted) {
    if (!old.hasAliases()) {
      return columns;
    }
    List<Column> derived = new ArrayList<>();
    for (Column column : columns) {
      ColumnAlias alias = null;
      try {
        if (!resetIds.contains(column.id())) {
          alias = deriveAlias(table, old.findColumnById(column.id()), column.name());
          requireUnusedName(table, column, alias, columns);
        }
      } catch (SqlException conflict) {
        if (!isExecuted) {
          throw conflict;
        }
        alias = null;
      }
      derived.add(column.withAlias(alias));
    }
    return derived;
  }

  private static void requireUnusedName(
      String table, Column column, @Nullable ColumnAlias alias, List<Column> columns) {
    if (alias != null
        && columns.stream()
            .anyMatch(other ->
                other.id() != column.id() && other.name().equalsIgnoreCase(alias.name()))) {
      throw DdlErrors.create(
          SqlError.DUPLICATE_COLUMN_NAME,
          "Duplicate column name '%s': --keep-old-names reserves it for column %s.%s until 'rollout complete %s'",
          alias.name(),
          table,
          column.name(),
          alias.rolloutId());
    }
  }

  private static @Nullable ColumnAlias deriveAlias(
      String table, @Nullable Column predecessor, String newName) {
    ColumnAlias alias = predecessor == null ? null : predecessor.alias();
    if (predecessor == null || alias == null) {
      return null;
    } else if (!alias.isOldName() && alias.name().equals(newName)) {
      return new ColumnAlias(predecessor.name(), true, alias.rolloutId());
    } else if (predecessor.name().equalsIgnoreCase(newName)) {
      return alias;
    }
    throw DdlErrors.create(
        SqlError.ROLLOUT_STOPPED,
        "Column %s.%s has the alias '%s'; complete or revert rollout %s before it is renamed to '%s'; 'rollout show %4$s' says which is possible",
        table,
        predecessor.name(),
        alias.name(),
        alias.rolloutId(),
        newName);
  }

  /** No rollout would complete the aliases of a copy of a table. */
  static TableDefinition removeAliases(TableDefinition definition) {
    return definition.withColumns(
        definition.columns().stream().map(column -> column.withAlias(null)).toList());
  }
}
