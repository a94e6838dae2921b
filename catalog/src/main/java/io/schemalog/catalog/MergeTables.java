package io.schemalog.catalog;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * MySQL logs a row under the table that the statement names, although a MERGE table and its MyISAM
 * members share their rows. A definition does not record the members.
 */
public final class MergeTables {
  private MergeTables() {}

  public static boolean isMergeTable(TableDefinition table) {
    return hasEngine(table, "ENGINE=MRG_MYISAM");
  }

  public static boolean isMyIsamTable(TableDefinition table) {
    return hasEngine(table, "ENGINE=MYISAM")
        || hasEngine(table, "ENGINE=" + UnknownDefinitions.ENGINE);
  }

  /**
   * Returns whether the rows of {@code table} may be those of other tables, or of another server.
   */
  public static boolean hasExternalRows(TableDefinition table) {
    return isMergeTable(table)
        || hasEngine(table, "ENGINE=FEDERATED")
        || UnknownDefinitions.isPlaceholder(table);
  }

  /** Returns whether {@code table} can be a member of the MERGE table {@code merge}. */
  public static boolean mayBeMember(TableDefinition table, TableDefinition merge) {
    return isMyIsamTable(table) && table.columns().size() == merge.columns().size();
  }

  /** Returns a test of whether one of {@code tables} may share its rows with another table. */
  public static Predicate<TableDefinition> createSharingTest(Collection<TableVersion> tables) {
    List<TableDefinition> merges =
        tables.stream().map(TableVersion::definition).filter(MergeTables::isMergeTable).toList();
    return table ->
        hasExternalRows(table) || merges.stream().anyMatch(merge -> mayBeMember(table, merge));
  }

  private static boolean hasEngine(TableDefinition table, String sql) {
    for (Constraint constraint : table.constraints()) {
      if (constraint.sql().equals(sql)) {
        return true;
      }
    }
    return false;
  }
}
