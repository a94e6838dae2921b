package io.schemalog.sql.routing;

import static io.schemalog.sql.routing.TriggerBody.createEscape;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a trigger uses only rows of the shard on which it fires.
 *
 * @param definitions returns a table's definition with its lineage, or null if it has none
 */
public record TriggerCheck(
    String database, Placement placement, Function<String, @Nullable TableDefinition> definitions) {
  /** Throws a {@code SqlException} with the reason, unless a trigger of {@code table} is proven. */
  public void checkTrigger(String table, TriggerBody body) {
    if (placement.findRule(table) instanceof PlacementRule.ByColumn
        && !body.assignedColumns().isEmpty()) {
      TableUse row = bindRow(new QueryBinder(database, placement, definitions), table, "NEW");
      for (String column : body.assignedColumns()) {
        if (row.isKeyName(column)) {
          throw createEscape("it assigns " + column + ", which is the sharding column");
        }
      }
    }
    if (placement.findRule(table) instanceof PlacementRule.Reference
        && body.functions().stream().anyMatch(Functions::isVolatile)) {
      throw createEscape("it could compute other values for each copy of the table");
    }
    for (DmlStatement statement : body.statements()) {
      if (!statement.tables().isEmpty()) {
        checkStatement(table, statement, body.variables());
      }
    }
  }

  private void checkStatement(String table, DmlStatement statement, List<String> variables) {
    // A table without a rule is each shard's own, so a trigger may append to it.
    List<Placement.Entry> entries = new ArrayList<>(placement.entries());
    entries.add(new Placement.Entry(List.of("*"), new PlacementRule.Reference()));
    QueryBinder binder =
        new QueryBinder(database, new Placement(entries, placement.shardCount()), definitions);
    Scope scope = Scope.EMPTY;
    for (String name : TriggerBody.ROW_NAMES) {
      scope = new Scope(new Relation.Base(bindRow(binder, table, name)), List.of(), scope);
    }
    Set<TableUse> localUses = new HashSet<>(binder.uses);
    WriteBinder writes = new WriteBinder(binder, statement, scope);
    writes.bindStatement();
    if (!writes.storedKeys.isEmpty()) {
      throw createEscape(
          "it stores a constant in the sharding column of table '%s'"
              .formatted(writes.storedKeys.getFirst().key().table()));
    }
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (TableUse use : binder.uses) {
        hasGrown |= isLocal(new KeyBound.AllOf(use.bounds), localUses) && localUses.add(use);
      }
    }
    for (TableUse use : binder.uses) {
      if (variables.stream().anyMatch(use::isKeyName)) {
        throw createEscape("a variable hides the sharding column of table '" + use.table + "'");
      }
      if (use.isWritten
          && use.definition.constraints().stream()
              .anyMatch(constraint -> constraint.kind() == Constraint.Kind.ENGINE)) {
        throw createEscape("it changes table '" + use.table + "', which is not an InnoDB table");
      }
      if (use.index >= TriggerBody.ROW_NAMES.size()
          && !staysOnShard(placement.findRule(table), statement, use, localUses)) {
        throw createEscape(
            "it may use rows of table '" + use.table + "' that belong on another shard");
      }
    }
  }

  private boolean staysOnShard(
      @Nullable PlacementRule triggerRule,
      DmlStatement statement,
      TableUse use,
      Set<TableUse> localUses) {
    return switch (placement.findRule(use.table)) {
      case null -> use.isWritten && statement.syntax() instanceof Statement.Insert;
      // Each copy would generate its own AUTO_INCREMENT values.
      case PlacementRule.Reference rule ->
          !use.isWritten
              || (rule.equals(triggerRule)
                  && !(statement.syntax() instanceof Statement.Insert
                      && use.definition.columns().stream().anyMatch(Column::autoIncrement)));
      case PlacementRule.OnShard rule -> rule.equals(triggerRule);
      case PlacementRule.ByColumn _ -> localUses.contains(use);
    };
  }

  private static boolean isLocal(KeyBound bound, Set<TableUse> localUses) {
    return switch (bound) {
      case KeyBound.KeyOf(TableUse source) -> localUses.contains(source);
      case KeyBound.AllOf(List<KeyBound> parts) ->
          parts.stream().anyMatch(part -> isLocal(part, localUses));
      case KeyBound.AnyOf(List<KeyBound> parts) ->
          parts.stream().allMatch(part -> isLocal(part, localUses));
      case KeyBound.Constant _, KeyBound.Listed _, KeyBound.Between _ -> false;
    };
  }

  private static TableUse bindRow(QueryBinder binder, String table, String alias) {
    return binder.bindTable(new TableReference.Table(new TableName(null, table), alias));
  }
}
