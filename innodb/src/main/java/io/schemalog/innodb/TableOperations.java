package io.schemalog.innodb;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.innodb.Operations.Kind;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the operations on indexes, constraints and options, after those on columns. */
record TableOperations(
    List<TableClause> clauses,
    TableDefinition source,
    TableDefinition target,
    Operations operations) {

  void addAll() {
    clauses.forEach(this::addClause);
    addIndexChanges();
    if (hasIndex(target, IndexDefinition.Kind.SPATIAL)) {
      operations.limitRebuild(AlterAlgorithm.REBUILD, "a table with a SPATIAL index");
    }
    if (hasIndex(source, IndexDefinition.Kind.FULLTEXT)) {
      if (operations.hasAny(Kind.ADD_OR_DROP_COLUMN)) {
        operations.add(Kind.FORBID_INSTANT, "a FULLTEXT index");
      }
      if (hasIndex(target, IndexDefinition.Kind.FULLTEXT)) {
        operations.limitRebuild(AlterAlgorithm.COPY, "a table with a FULLTEXT index");
      }
    }
  }

  private void addClause(TableClause clause) {
    switch (clause) {
      case TableClause.StorageOption(String name, String value) -> addOption(name, value);
      case TableClause.SetEngine _ -> operations.add(Kind.REBUILD, "ENGINE");
      case TableClause.SetComment _ -> operations.add(Kind.SET_TABLE_OPTION, "COMMENT");
      case TableClause.SetAutoIncrement _ ->
          addInnodbOperation(Kind.SET_TABLE_OPTION, "AUTO_INCREMENT");
      case TableClause.SetCharacterSet _ ->
          addInnodbOperation(Kind.SET_TABLE_OPTION, "CHARACTER SET");
      case TableClause.AddForeignKey _ -> operations.add(Kind.COPY, "adding a foreign key");
      case TableClause.AddCheck check when check.isEnforced() ->
          operations.add(Kind.COPY, "adding a CHECK constraint");
      case TableClause.EnforceCheck check
          when check.isEnforced() && !source.constraints().equals(target.constraints()) ->
          operations.add(Kind.COPY, "enforcing CHECK constraint " + check.name());
      case TableClause.DropConstraint drop
          when drop.kind() == Constraint.Kind.FOREIGN_KEY || isForeignKey(drop.name()) ->
          operations.add(Kind.OTHER_IN_PLACE, "dropping foreign key " + drop.name());
      case TableClause.RenameIndex _ -> operations.add(Kind.ALTER_INDEX, "renaming an index");
      case TableClause.SetIndexVisible _ -> operations.add(Kind.ALTER_INDEX, "ALTER INDEX");
      case TableClause.ChangeColumn _, TableClause.AlterDefault _ ->
          operations.add(Kind.SET_METADATA, "a default");
      case TableClause.SetColumnVisible _,
          TableClause.AddCheck _,
          TableClause.EnforceCheck _,
          TableClause.DropConstraint _ ->
          addInnodbOperation(Kind.SET_METADATA, "a change of metadata");
      default -> {}
    }
  }

  /** Adds an operation for which other engines copy the table. */
  private void addInnodbOperation(Kind kind, String cause) {
    operations.add(AlterCost.isInnodb(source) ? kind : Kind.COPY, cause);
  }

  private void addOption(String name, String value) {
    String cause = (name + " " + value).strip();
    switch (cause) {
      case "ALGORITHM COPY", "ORDER BY", "PARTITION BY", "REMOVE PARTITIONING" ->
          operations.add(Kind.COPY, cause);
      case "ALGORITHM INPLACE", "LOCK NONE" -> operations.add(Kind.FORBID_INSTANT, cause);
      case "LOCK SHARED", "LOCK EXCLUSIVE" -> operations.addLocking(Kind.FORBID_INSTANT, cause);
      case "REORGANIZE PARTITION",
          "COALESCE PARTITION",
          "REBUILD PARTITION",
          "OPTIMIZE PARTITION" ->
          operations.addLocking(Kind.REBUILD, cause);
      default -> {
        switch (name) {
          case "ALGORITHM", "LOCK" -> {}
          case "FORCE", "ROW_FORMAT", "KEY_BLOCK_SIZE", "TABLESPACE" ->
              operations.add(Kind.REBUILD, name);
          case "ENCRYPTION" -> operations.add(Kind.COPY, name);
          default -> operations.add(Kind.SET_TABLE_OPTION, name);
        }
      }
    }
  }

  private void addIndexChanges() {
    for (IndexDefinition index : source.indexes()) {
      if (!isRetained(index, target)) {
        operations.add(
            index.isUnique() ? Kind.OTHER_IN_PLACE : Kind.DROP_INDEX,
            "dropping index " + index.name());
        if (isFunctional(index)) {
          operations.add(Kind.DROP_VIRTUAL_COLUMN, "dropping index " + index.name());
          if (target.indexes().stream()
              .anyMatch(
                  other -> other.parts().equals(index.parts()) && !isRetained(other, source))) {
            operations.add(
                Kind.ALTER_INDEX, "adding index " + index.name() + " under another name");
          }
        }
      }
    }
    for (IndexDefinition index : target.indexes()) {
      if (!isRetained(index, source)) {
        addIndex(index);
      }
    }
    IndexDefinition oldKey = findClusteredIndex(source);
    IndexDefinition newKey = findClusteredIndex(target);
    if (oldKey != null
        && !isRetained(oldKey, target)
        && (newKey == null || isRetained(newKey, source))) {
      operations.add(Kind.COPY, "dropping the primary key");
    } else if (oldKey != null && newKey == null) {
      operations.add(Kind.COPY, "a nullable column in the key that orders the table");
    } else if (newKey != null && (oldKey == null || !oldKey.parts().equals(newKey.parts()))) {
      operations.add(Kind.REBUILD, "a new primary key");
    }
  }

  private void addIndex(IndexDefinition index) {
    String cause = "adding " + index.kind() + " index " + index.name();
    switch (index.kind()) {
      case FULLTEXT ->
          operations.addLocking(
              hasIndex(source, IndexDefinition.Kind.FULLTEXT) ? Kind.ADD_INDEX : Kind.REBUILD,
              cause);
      case SPATIAL -> operations.addLocking(Kind.ADD_INDEX, cause);
      case PRIMARY -> operations.add(Kind.REBUILD, "a new primary key");
      case UNIQUE -> operations.add(Kind.OTHER_IN_PLACE, "adding index " + index.name());
      case NON_UNIQUE -> operations.add(Kind.ADD_INDEX, "adding index " + index.name());
    }
    // MySQL sorts the hidden columns by the names of their indexes.
    if (isFunctional(index)
        && target.indexes().stream()
            .anyMatch(other ->
                isFunctional(other)
                    && isRetained(other, source)
                    && index.name().compareToIgnoreCase(other.name()) < 0)) {
      operations.add(Kind.COPY, "a functional index whose name sorts before that of another");
    }
    if (isFunctional(index) || index.parts().stream().anyMatch(this::isNewVirtualColumn)) {
      operations.addLocking(
          Kind.ADD_VIRTUAL_COLUMN, "adding index " + index.name() + " on a new expression");
    }
  }

  private boolean isNewVirtualColumn(IndexDefinition.KeyPart part) {
    Column column = target.findColumnById(part.columnId());
    return column != null
        && ColumnOperations.isVirtual(column)
        && source.findColumnById(column.id()) == null;
  }

  /** MySQL gives each functional part a hidden virtual column, after the declared columns. */
  static boolean isFunctional(IndexDefinition index) {
    return index.parts().stream().anyMatch(part -> part.expression() != null);
  }

  private boolean isRetained(IndexDefinition index, TableDefinition other) {
    return other.indexes().stream()
        .anyMatch(candidate ->
            candidate.kind() == index.kind()
                && candidate.parts().equals(index.parts())
                && (candidate.name().equals(index.name()) || isRenamed(index.name())));
  }

  private boolean isRenamed(String index) {
    return clauses.stream()
        .anyMatch(clause ->
            clause instanceof TableClause.RenameIndex(String from, String to)
                && (from.equalsIgnoreCase(index) || to.equalsIgnoreCase(index)));
  }

  private boolean isForeignKey(String name) {
    return source.constraints().stream()
        .anyMatch(other ->
            other.kind() == Constraint.Kind.FOREIGN_KEY && other.name().equalsIgnoreCase(name));
  }

  /** Without a primary key, InnoDB takes the first unique key of whole NOT NULL columns. */
  static @Nullable IndexDefinition findClusteredIndex(TableDefinition table) {
    return table.indexes().stream()
        .filter(index ->
            index.kind() == IndexDefinition.Kind.PRIMARY
                || (index.isUnique()
                    && index.parts().stream().allMatch(part -> isWholeAndRequired(part, table))))
        .findFirst()
        .orElse(null);
  }

  private static boolean isWholeAndRequired(IndexDefinition.KeyPart part, TableDefinition table) {
    Column column = table.findColumnById(part.columnId());
    return column != null
        && !column.nullable()
        && part.prefixLength() == 0
        && !ColumnOperations.isVirtual(column);
  }

  private static boolean hasIndex(TableDefinition table, IndexDefinition.Kind kind) {
    return table.indexes().stream().anyMatch(index -> index.kind() == kind);
  }
}
