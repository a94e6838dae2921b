package io.schemalog.innodb;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Finds what a statement costs more on a partitioned table, after all other operations. */
record PartitionOperations(
    List<TableClause> clauses,
    TableDefinition source,
    TableDefinition target,
    Operations operations) {
  void addAll(PartitionScheme scheme) {
    if (scheme.isHashed() && clauses.contains(new TableClause.StorageOption("ADD", "PARTITION"))) {
      operations.addLocking(Operations.Kind.REBUILD, "ADD PARTITION");
    }
    addKeyChanges(scheme);
    if (scheme.subpartitioning() != null) {
      addKeyChanges(scheme.subpartitioning());
    }
    if (operations.hasAny(Operations.Kind.ADD_VIRTUAL_COLUMN, Operations.Kind.DROP_VIRTUAL_COLUMN)
        && operations.hasAny(Operations.Kind.ADD_INDEX, Operations.Kind.DROP_INDEX)) {
      operations.add(Operations.Kind.COPY, "a virtual column and an index of a partitioned table");
    }
  }

  /** Rows would move between partitions, since KEY hashes its columns in the table's order. */
  private void addKeyChanges(PartitionScheme scheme) {
    if (!scheme.isByKey()) {
      return;
    }
    List<Integer> sourceIds = listKeyColumnIds(scheme, source);
    if (scheme.columns().isEmpty()
        && !Objects.equals(source.findPrimaryKey(), target.findPrimaryKey())) {
      operations.add(Operations.Kind.COPY, "a new primary key under PARTITION BY KEY ()");
    } else if (!sourceIds.equals(
        target.columns().stream().map(Column::id).filter(sourceIds::contains).toList())) {
      operations.add(Operations.Kind.COPY, "reordering the columns of PARTITION BY KEY");
    }
  }

  private static List<Integer> listKeyColumnIds(PartitionScheme scheme, TableDefinition table) {
    IndexDefinition key =
        scheme.columns().isEmpty() ? TableOperations.findClusteredIndex(table) : null;
    return table.columns().stream()
        .filter(column ->
            key == null
                ? scheme.columns().contains(column.name().toLowerCase(Locale.ROOT))
                : key.parts().stream().anyMatch(part -> part.columnId() == column.id()))
        .map(Column::id)
        .toList();
  }
}
