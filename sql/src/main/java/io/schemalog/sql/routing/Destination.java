package io.schemalog.sql.routing;

import java.util.List;

/** Where a statement has the result that one unsharded database would give. */
public sealed interface Destination {
  /** On {@code shard} alone. */
  record OneShard(int shard) implements Destination {}

  /** On any one shard: it uses only reference tables, or rows that cannot exist. */
  record AnyShard() implements Destination {}

  /**
   * It may use rows of each of {@code shards}, which are two or more in ascending order.
   *
   * @param reason a clause for an error message, such as "table t has no condition on c"
   */
  record ManyShards(List<Integer> shards, String reason) implements Destination {}
}
