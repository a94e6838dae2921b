package io.schemalog.sql.breaking;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Describes the breaking changes of properties that only MySQL's tables have. */
public final class MysqlEffects {
  private MysqlEffects() {}

  /** Describes each column whose values MySQL computes anew, which needs no narrower type. */
  public static List<String> describeReplacedValues(
      String table, TableDefinition old, TableDefinition current) {
    List<String> found = new ArrayList<>();
    for (Column source : old.columns()) {
      Column column = current.findColumnById(source.id());
      String replacement =
          column == null ? null : describeReplacement(table + "." + source.name(), source, column);
      if (replacement != null) {
        found.add(replacement);
      }
    }
    addChangedResults(table, old, current, found);
    return found;
  }

  /** Returns null if the column keeps its values, and its meaning for existing statements. */
  static @Nullable String describeColumnChange(String name, Column old, Column current) {
    String replacement = describeReplacement(name, old, current);
    if (replacement != null) {
      return replacement;
    } else if (old.generation() != null && current.generation() == null) {
      return "stops computing column " + name;
    }
    return current.invisible() && !old.invisible()
        ? "hides column " + name + " from SELECT * and from an INSERT that names no columns"
        : null;
  }

  static List<String> describeTableChanges(
      String table, TableDefinition old, TableDefinition current) {
    List<String> found = new ArrayList<>();
    addChangedResults(table, old, current, found);
    if (StoredExpression.isRewrittenByCharset(old, current)) {
      found.add(
          "computes the expressions of table %s in %s, which can change their results"
              .formatted(table, current.collation().charset()));
    }
    for (Constraint constraint : current.constraints()) {
      if (!hasConstraint(old, constraint) && affectsExistingWrites(constraint, old, current)) {
        found.add(
            constraint.kind() == Constraint.Kind.ENGINE
                ? "moves table %s to %s, which can lose its rows".formatted(table, constraint.sql())
                : "adds %s to table %s, so that existing writes can fail or change other rows"
                    .formatted(constraint.sql(), table));
      }
    }
    for (Constraint constraint : old.constraints()) {
      if (constraint.cascades() && !hasConstraint(current, constraint)) {
        found.add(
            "removes the foreign key %s of table %s, so that its parent's changes no longer cascade"
                .formatted(constraint.name(), table));
      }
    }
    for (IndexDefinition index : old.indexes()) {
      if (index.kind() == IndexDefinition.Kind.FULLTEXT
          && current.indexes().stream()
              .noneMatch(other ->
                  other.kind() == index.kind()
                      && other.parts().equals(index.parts())
                      && other.parser().equals(index.parser()))) {
        found.add(
            "removes the FULLTEXT index %s of table %s, which MATCH needs"
                .formatted(index.name(), table));
      }
    }
    return found;
  }

  private static @Nullable String describeReplacement(String name, Column old, Column current) {
    if (current.generation() != null && !current.generation().equals(old.generation())) {
      return "replaces the values of column " + name + " with those of an expression";
    }
    return current.autoIncrement() && !old.autoIncrement()
        ? "replaces 0 and NULL in column " + name + " with AUTO_INCREMENT values"
        : null;
  }

  private static void addChangedResults(
      String table, TableDefinition old, TableDefinition current, List<String> found) {
    for (Column column : GeneratedValues.listChangedResults(old, current)) {
      found.add(
          "computes column %s.%s from other types or columns, which can change its values"
              .formatted(table, column.name()));
    }
  }

  /** The text of a foreign key follows a renamed column, and its name a renamed table. */
  private static boolean hasConstraint(TableDefinition table, Constraint constraint) {
    return table.constraints().stream()
        .filter(other -> other.kind() == constraint.kind())
        .anyMatch(other ->
            other.sql().equals(constraint.sql())
                || (other.kind() == Constraint.Kind.FOREIGN_KEY
                    && other.name().equals(constraint.name())
                    && other.cascades() == constraint.cascades()));
  }

  private static boolean affectsExistingWrites(
      Constraint added, TableDefinition old, TableDefinition current) {
    String sql = added.sql().toLowerCase(Locale.ROOT);
    return switch (added.kind()) {
      case ENGINE -> true;
      // A cascade also stops the table's stream readers, since it has no events.
      case FOREIGN_KEY ->
          added.cascades()
              || ForeignKeySpec.parse(added.sql()).columns().stream()
                  .map(current::findColumn)
                  .noneMatch(column -> WriteEffects.isNullInExistingWrites(column, old));
      case CHECK ->
          !sql.endsWith("not enforced")
              && current.columns().stream()
                  .filter(column ->
                      column.generation() != null || old.findColumnById(column.id()) != null)
                  .anyMatch(column ->
                      sql.contains(quoteIdentifier(column.name()).toLowerCase(Locale.ROOT)));
    };
  }
}
