package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the foreign key actions from one table, to find one that escapes the placement. */
final class CascadeCheck {
  private final MysqlChannel channel;
  private final String database;
  private final Placement placement;
  private final Consumer<@Nullable String> onChecked;
  private final Consumer<IOException> onFailure;
  private final Queue<String> pendingTables = new ArrayDeque<>();
  private final Set<String> reachedTables = new HashSet<>();

  /** {@code onChecked} gets a description of an escaping foreign key, or null if there is none. */
  CascadeCheck(
      MysqlChannel channel,
      String database,
      Placement placement,
      Consumer<@Nullable String> onChecked,
      Consumer<IOException> onFailure) {
    this.channel = channel;
    this.database = database;
    this.placement = placement;
    this.onChecked = onChecked;
    this.onFailure = onFailure;
  }

  void checkChildren(String parent) {
    reachedTables.add(parent);
    // One row for each column of each foreign key that has an action and refers to the parent.
    channel.sendQuery(
        """
        SELECT k.table_name AS child, k.constraint_name AS name, k.column_name AS child_column,
          k.referenced_column_name AS parent_column, r.update_rule = 'CASCADE' AS copies_value,
          'SET NULL' IN (r.update_rule, r.delete_rule) AS sets_null
        FROM information_schema.referential_constraints AS r
          JOIN information_schema.key_column_usage AS k USING (table_name, constraint_name)
        WHERE r.constraint_schema = %1$s AND r.unique_constraint_schema = %1$s
          AND k.table_schema = %1$s AND r.referenced_table_name = %2$s
          AND k.referenced_table_name = %2$s
          AND (r.update_rule IN ('CASCADE', 'SET NULL') OR r.delete_rule IN ('CASCADE', 'SET NULL'))
        LIMIT 100000\
        """
            .formatted(
                SideEffectInspector.formatName(database), SideEffectInspector.formatName(parent)),
        reply -> {
          IOException failure = reply.findFailure();
          if (failure == null) {
            checkColumns(parent, reply.decodeRows());
          } else {
            onFailure.accept(failure);
          }
        });
    channel.flush();
  }

  private void checkColumns(String parent, List<Map<String, String>> columns) {
    for (Map<String, String> column : columns) {
      String child = column.getOrDefault("child", "");
      if (escapes(parent, child, column)) {
        onChecked.accept(
            "the foreign key %s could move rows of table '%s', or change only one of its copies"
                .formatted(column.get("name"), child));
        return;
      }
      if (reachedTables.add(child)) {
        pendingTables.add(child);
      }
    }
    if (pendingTables.isEmpty()) {
      onChecked.accept(null);
    } else {
      checkChildren(pendingTables.remove());
    }
  }

  private boolean escapes(String parent, String child, Map<String, String> column) {
    PlacementRule parentRule = placement.findRule(parent);
    PlacementRule childRule = placement.findRule(child);
    if (childRule instanceof PlacementRule.Reference) {
      // A placed write only reads a reference table.
      return !(parentRule instanceof PlacementRule.Reference);
    }
    if (parentRule instanceof PlacementRule.Reference
        || !(childRule instanceof PlacementRule.ByColumn childKey)
        || !childKey.column().equalsIgnoreCase(column.get("child_column"))) {
      return false;
    }
    boolean followsParentKey =
        parentRule instanceof PlacementRule.ByColumn parentKey
            && parentKey.function().equals(childKey.function())
            && parentKey.column().equalsIgnoreCase(column.get("parent_column"));
    return "1".equals(column.get("sets_null"))
        || ("1".equals(column.get("copies_value")) && !followsParentKey);
  }
}
