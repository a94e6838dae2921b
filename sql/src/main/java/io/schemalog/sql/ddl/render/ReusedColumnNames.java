package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * MySQL can corrupt a table if a column takes the name of another renamed one in place, neither
 * instantly nor by a rebuild. See journal/bugs/exchanged-column-names.md.
 */
public final class ReusedColumnNames {
  private ReusedColumnNames() {}

  /** Returns whether the ALTER TABLE from {@code from} to {@code to} needs {@code FORCE}. */
  public static boolean needsRebuild(TableDefinition from, TableDefinition to) {
    return mayHaveRowVersions(from)
        && to.columns().stream()
            .anyMatch(column -> {
              Column namesake = from.findColumn(column.name());
              return namesake != null
                  && namesake.id() != column.id()
                  && from.findColumnById(column.id()) != null
                  && to.findColumnById(namesake.id()) != null;
            })
        && !listInPlaceParts(from, to).equals(listInPlaceParts(to, from));
  }

  /** Returns false if MySQL cannot have added or dropped a column of {@code table} instantly. */
  public static boolean mayHaveRowVersions(TableDefinition table) {
    return table.constraints().stream().noneMatch(other -> other.kind() == Constraint.Kind.ENGINE)
        && (table.findColumn("FTS_DOC_ID") != null
            || table.indexes().stream()
                .noneMatch(index -> index.kind() == IndexDefinition.Kind.FULLTEXT));
  }

  /**
   * Returns what MySQL may change in place: also the name of a column that a foreign key can
   * reference.
   */
  private static List<Object> listInPlaceParts(TableDefinition table, TableDefinition other) {
    Set<Object> columnParts = new HashSet<>();
    for (Column column : table.columns()) {
      boolean isInUniqueKey =
          table.indexes().stream()
              .filter(IndexDefinition::isUnique)
              .flatMap(index -> index.parts().stream())
              .anyMatch(part -> part.columnId() == column.id());
      if (column.generation() != null || other.findColumnById(column.id()) != null) {
        columnParts.add(List.of(column.id(), column.type(), isInUniqueKey ? column.name() : ""));
      }
    }
    return List.of(
        columnParts,
        Set.copyOf(table.indexes()),
        table.constraints(),
        table.collation(),
        table.comment());
  }
}
