package io.schemalog.sql.query.syntax;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Expression;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that one statement declares and uses. */
public final class NameScope {

  private final Set<String> columnNames = new LinkedHashSet<>();
  private final Set<String> qualifiers = new LinkedHashSet<>();
  private @Nullable String tableAlias;
  private @Nullable String rowAlias;
  private final List<String> rowAliasReferences = new ArrayList<>();

  public void setTableAlias(String alias) {
    tableAlias = alias;
  }

  public @Nullable String getTableAlias() {
    return tableAlias;
  }

  public void setRowAlias(String alias) {
    rowAlias = alias;
  }

  /** Returns the columns that the statement has qualified by its row alias. */
  public List<String> getRowAliasReferences() {
    return rowAliasReferences;
  }

  /** Records a use of {@code [[database.]table.]column}; a {@code column} of null is {@code *}. */
  Expression.Source addReference(List<String> qualifier, @Nullable String column) {
    if (column != null) {
      columnNames.add(column);
    }
    if (column != null && qualifier.size() == 1 && qualifier.getFirst().equals(rowAlias)) {
      rowAliasReferences.add(column);
      return Expression.Source.INSERTED;
    }
    if (!qualifier.isEmpty()) {
      boolean hasDatabase =
          qualifier.size() == 2 && qualifier.getFirst().equals(Catalog.DATABASE_NAME);
      qualifiers.add(hasDatabase ? qualifier.getLast() : String.join(".", qualifier));
    }
    return Expression.Source.TABLE;
  }

  public Set<String> getColumnNames() {
    return columnNames;
  }

  /** Checks the qualifiers against the alias, or returns them to be checked against the table. */
  public Set<String> resolveQualifiers() {
    if (tableAlias == null) {
      return qualifiers;
    }
    for (String qualifier : qualifiers) {
      checkQualifier(qualifier, tableAlias);
    }
    return Set.of();
  }

  public static void checkQualifier(String qualifier, String tableName) {
    if (!qualifier.equals(tableName)) {
      throw new SqlException(
          SqlError.UNKNOWN_COLUMN,
          "Unknown column: it is qualified by '%s', but the table is '%s'"
              .formatted(qualifier, tableName));
    }
  }
}
