package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Outside strict mode, an {@code ALTER TABLE} that copies rows sets dates such as 2021-02-31 to
 * zero. MySQL does not log its algorithm, so this includes statements that may run in place.
 */
final class TableCopies {
  private static final Pattern COPY_ALGORITHM = Pattern.compile("(?i)ALGORITHM[\\s=`]+COPY");

  private TableCopies() {}

  static boolean mayZeroDates(
      String sql, List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    boolean retainsDate = false;
    boolean changesType = false;
    for (Column old : source.columns()) {
      Column column = target.findColumnById(old.id());
      if (column != null) {
        retainsDate |= old.type().kind() == TypeKind.DATE || old.type().kind() == TypeKind.DATETIME;
        changesType |= !old.type().equals(column.type());
      }
    }
    return retainsDate
        && (changesType
            || COPY_ALGORITHM.matcher(sql).find()
            || clauses.stream().anyMatch(TableCopies::mayCopy)
            || Stream.of(source, target).anyMatch(TableCopies::limitsInPlaceChanges));
  }

  private static boolean mayCopy(TableClause clause) {
    return switch (clause) {
      case TableClause.DropIndex(String name) ->
          name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME);
      case TableClause.Unenforceable(String feature) -> feature.equals("partitioning");
      case TableClause.AddForeignKey _, TableClause.AddCheck _, TableClause.EnforceCheck _ -> true;
      default -> false;
    };
  }

  private static boolean limitsInPlaceChanges(TableDefinition table) {
    return table.constraints().stream().anyMatch(other -> other.kind() == Constraint.Kind.ENGINE)
        || table.indexes().stream()
            .anyMatch(index -> index.kind() == IndexDefinition.Kind.FULLTEXT);
  }
}
