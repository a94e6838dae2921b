package io.schemalog.binlog.schema;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.StorageOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that copies a table sets dates such as 2021-02-31 to zero, unless strict mode refuses
 * it. MySQL logs neither the algorithm nor {@code old_alter_table}, which makes every statement
 * copy. See journal/following-mysql.md.
 */
final class TableCopies {
  /** The clauses of {@code OPTIMIZE TABLE}, which ignores strict mode. */
  static final List<TableClause> OPTIMIZE = List.of(new StorageOption("OPTIMIZE", "PARTITION"));

  private TableCopies() {}

  /** Returns why the rows of {@code change} may have other dates than {@code source}'s, or null. */
  static @Nullable String findDateChange(
      List<TableClause> clauses,
      TableDefinition source,
      TableChange.Alter change,
      LoggedSession session) {
    TableDefinition target = change.definition();
    List<Column> dates = new ArrayList<>();
    boolean changesType = false;
    for (Column old : source.columns()) {
      Column column = target.findColumnById(old.id());
      if (column != null) {
        changesType |= !old.type().equals(column.type());
        if (old.type().kind() == TypeKind.DATE || old.type().kind() == TypeKind.DATETIME) {
          dates.add(column);
        }
      }
    }
    if (dates.isEmpty() || clauses.isEmpty()) {
      return null;
    }
    if (!clauses.containsAll(OPTIMIZE)) {
      if (session.isStrict()
          || hasAlgorithm(clauses, "INSTANT")
          || hasAlgorithm(clauses, "INPLACE")) {
        return null;
      }
      if (changesType
          || hasAlgorithm(clauses, "COPY")
          || clauses.stream().anyMatch(TableCopies::mayCopy)
          || Stream.of(source, target).anyMatch(TableCopies::limitsInPlaceChanges)) {
        return "copying dates outside strict mode";
      }
    }
    return session
            .server()
            .mayHaveZeroedDates(change.name(), dates.stream().map(Column::name).toList())
        ? "a possible table copy, which sets invalid dates to zero"
        : null;
  }

  /** The last {@code ALGORITHM} clause applies. */
  private static boolean hasAlgorithm(List<TableClause> clauses, String algorithm) {
    for (TableClause clause : clauses.reversed()) {
      if (clause instanceof StorageOption option && option.name().equals("ALGORITHM")) {
        return option.value().equals(algorithm);
      }
    }
    return false;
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
