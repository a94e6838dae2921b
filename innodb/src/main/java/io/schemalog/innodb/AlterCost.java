package io.schemalog.innodb;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.breaking.SessionEffects;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How MySQL executes one {@code ALTER TABLE}.
 *
 * @param blocksWrites whether writes to the table wait for the whole statement
 * @param cause a noun phrase for the part of the statement that decides the cost
 */
public record AlterCost(AlterAlgorithm algorithm, boolean blocksWrites, String cause) {
  /** MySQL adds such a column only to an empty table, which it verifies by a rebuild. */
  public static final Set<TypeKind> KINDS_WITHOUT_IMPLICIT_DEFAULT =
      Set.of(TypeKind.DATE, TypeKind.DATETIME, TypeKind.SPATIAL);

  /** The cause of a copy that MySQL may avoid, if it can add a stored column instantly too. */
  public static final String VIRTUAL_ORDER_CAUSE =
      "a virtual column before another one or a functional index";

  /**
   * Returns the cost of {@code clauses}, which change {@code source} into {@code target}, with
   * MySQL's default settings. A definition lacks the row format and the count of earlier instant
   * changes, so the table is taken to have neither.
   *
   * @param scheme null unless {@code source} is partitioned
   */
  public static AlterCost predict(
      List<TableClause> clauses,
      TableDefinition source,
      TableDefinition target,
      @Nullable PartitionScheme scheme) {
    Operations operations = listOperations(clauses, source, target);
    if (scheme != null) {
      new PartitionOperations(clauses, source, target, operations).addAll(scheme);
    }
    return isInnodb(source) && isInnodb(target)
        ? operations.chooseAlgorithm()
        : operations.chooseAlgorithmOutsideInnodb();
  }

  /**
   * Returns whether MySQL copies the table for some partitioning, row format or count of instant
   * changes.
   */
  public static boolean mayCopy(
      List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    if (excludesCopy(clauses)) {
      return false;
    }
    Operations operations = listOperations(clauses, source, target);
    if (!isInnodb(source) || !isInnodb(target)) {
      return operations.chooseAlgorithmOutsideInnodb().algorithm() == AlterAlgorithm.COPY;
    }
    operations.add(Operations.Kind.FORBID_INSTANT, "the row format");
    return operations.chooseAlgorithm().algorithm() == AlterAlgorithm.COPY
        || operations.hasAny(
            Operations.Kind.ADD_VIRTUAL_COLUMN, Operations.Kind.DROP_VIRTUAL_COLUMN);
  }

  /** Returns whether the last {@code ALGORITHM} clause is {@code INSTANT} or {@code INPLACE}. */
  public static boolean excludesCopy(List<TableClause> clauses) {
    for (TableClause clause : clauses.reversed()) {
      if (clause instanceof TableClause.StorageOption(String name, String value)
          && name.equals("ALGORITHM")) {
        return value.equals("INSTANT") || value.equals("INPLACE");
      }
    }
    return false;
  }

  /** Returns the {@link SessionEffects} of {@code clauses} on {@code table}. */
  public static List<String> describeSessionEffects(
      String table, List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    return SessionEffects.describeChanges(
        table,
        source,
        target,
        mayCopy(clauses, source, target),
        predict(clauses, source, target, null).algorithm() == AlterAlgorithm.REBUILD);
  }

  private static Operations listOperations(
      List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    Operations operations = new Operations();
    new ColumnOperations(clauses, source, target, operations).addAll();
    new TableOperations(clauses, source, target, operations).addAll();
    return operations;
  }

  /** Returns a sentence, without its period. */
  public String describe(String table) {
    String verb =
        switch (algorithm) {
          case INSTANT, IN_PLACE -> "alters";
          case REBUILD -> "rebuilds";
          case COPY -> "copies";
        };
    return "MySQL %s table %s while writes %s, because of %s"
        .formatted(verb, table, blocksWrites ? "wait" : "continue", cause);
  }

  static boolean isInnodb(TableDefinition table) {
    return table.constraints().stream().noneMatch(other -> other.kind() == Constraint.Kind.ENGINE);
  }
}
