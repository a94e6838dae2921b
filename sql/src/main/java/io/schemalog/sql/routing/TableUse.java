package io.schemalog.sql.routing;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One occurrence of a table in a statement. Immutable once the statement is analysed. */
final class TableUse {
  final int index;
  final String table;
  final String alias;
  final TableDefinition definition;
  final PlacementRule rule;

  /** Present exactly if the table is sharded. */
  final @Nullable ShardingKey key;

  /** Each row that can affect the statement's result satisfies all of these. */
  final List<KeyBound> bounds = new ArrayList<>();

  boolean isWritten;

  TableUse(
      int index,
      String table,
      String alias,
      TableDefinition definition,
      PlacementRule rule,
      int shardCount) {
    this.index = index;
    this.table = table;
    this.alias = alias;
    this.definition = definition;
    this.rule = rule;
    this.key =
        rule instanceof PlacementRule.ByColumn byColumn
            ? ShardingKey.find(table, definition, byColumn, shardCount)
            : null;
  }

  boolean isKeyName(String columnName) {
    return key != null && key.column().name().equalsIgnoreCase(columnName);
  }
}
