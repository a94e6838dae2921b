package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.toSet;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.Set;

/**
 * MySQL ignores a statement that only drops indexes and adds them with another visibility or
 * parser.
 */
final class RecreatedIndexes {
  private RecreatedIndexes() {}

  static boolean isIgnored(
      TableChange.Alter change, List<TableClause> clauses, TableDefinition source) {
    return !change.isRename()
        && clauses.stream().allMatch(RecreatedIndexes::affectsOnlyIndexes)
        && listAsVisible(source).equals(listAsVisible(change.definition()))
        && source.columns().equals(change.definition().columns());
  }

  private static boolean affectsOnlyIndexes(TableClause clause) {
    return switch (clause) {
      case TableClause.DropIndex _, TableClause.AddIndex _, TableClause.Unenforceable _ -> true;
      case TableClause.StorageOption(String name, String value) ->
          name.equals("LOCK") || (name.equals("ALGORITHM") && !value.equals("COPY"));
      default -> false;
    };
  }

  private static Set<IndexDefinition> listAsVisible(TableDefinition table) {
    return table.indexes().stream()
        .map(index ->
            new IndexDefinition(
                index.name(), index.kind(), index.parts(), index.comment(), true, index.origin()))
        .collect(toSet());
  }
}
