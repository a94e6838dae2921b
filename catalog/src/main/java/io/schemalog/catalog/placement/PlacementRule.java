package io.schemalog.catalog.placement;

/** Which shards have a table's rows. */
public sealed interface PlacementRule {
  /** Every shard has all rows. */
  record Reference() implements PlacementRule {}

  /** One shard has all rows. */
  record OnShard(int shard) implements PlacementRule {}

  /** A row's value of the column that has, or had, the name {@code column} selects its shard. */
  record ByColumn(String column, ShardFunction function) implements PlacementRule {}
}
