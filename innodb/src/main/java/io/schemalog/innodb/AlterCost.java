package io.schemalog.innodb;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;

/**
 * How MySQL executes one {@code ALTER TABLE}.
 *
 * @param blocksWrites whether writes to the table wait for the whole statement
 * @param cause a noun phrase for the part of the statement that decides the cost
 */
public record AlterCost(AlterAlgorithm algorithm, boolean blocksWrites, String cause) {
  /**
   * Returns the cost of {@code clauses}, which change {@code source} into {@code target}, with
   * MySQL's default settings. A definition lacks partitioning, the row format and the count of
   * earlier instant changes, so the table is taken to have none of them.
   */
  public static AlterCost predict(
      List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    Operations operations = new Operations();
    new ColumnOperations(clauses, source, target, operations).addAll();
    new TableOperations(clauses, source, target, operations).addAll();
    return isInnodb(source) && isInnodb(target)
        ? operations.chooseAlgorithm()
        : operations.chooseAlgorithmOutsideInnodb();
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
