package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.sql.routing.ShardingKey;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the action of a foreign key escapes the placement.
 *
 * @param definitions returns a table's definition with its lineage
 */
record CascadeCheck(Placement placement, Function<String, @Nullable TableDefinition> definitions) {
  /** One column of a foreign key that has an action. */
  record KeyColumn(
      String keyName,
      String child,
      String childColumn,
      String parentColumn,
      boolean copiesValue,
      boolean setsNull) {}

  /** Returns whether a write to {@code parent} could move a row, or change only one copy. */
  boolean escapes(String parent, KeyColumn column) {
    PlacementRule parentRule = placement.findRule(parent);
    PlacementRule childRule = placement.findRule(column.child);
    if (childRule instanceof PlacementRule.Reference) {
      return !childRule.equals(parentRule);
    }
    if (!(column.setsNull || column.copiesValue)
        || !(childRule instanceof PlacementRule.ByColumn childKey)
        || !isKey(column.child, childKey, column.childColumn)) {
      return false;
    }
    return column.setsNull
        || !(parentRule instanceof PlacementRule.ByColumn parentKey
            && parentKey.function().equals(childKey.function())
            && isKey(parent, parentKey, column.parentColumn));
  }

  private boolean isKey(String table, PlacementRule.ByColumn rule, String column) {
    TableDefinition definition = definitions.apply(table);
    return definition == null
        || ShardingKey.find(table, definition, rule, placement.shardCount())
            .column()
            .name()
            .equalsIgnoreCase(column);
  }
}
