package io.schemalog.sql.routing;

import io.schemalog.catalog.placement.ShardFunction;

/** Gives the entries of lookup tables that one execution of a statement uses. */
@FunctionalInterface
public interface ShardLookup {
  /** The key has no entry, and so no row. */
  int ABSENT = -2;

  /** Knows no entry, so no key confines a statement. */
  ShardLookup UNREAD = _ -> ShardFunction.NO_SHARD;

  /** {@code value} is a {@code Long}, or a {@code BigDecimal} beyond that. */
  record Key(ShardFunction.Lookup function, Object value) {}

  /** Returns a shard, {@link #ABSENT}, or {@link ShardFunction#NO_SHARD} for an unread entry. */
  int findShard(Key key);
}
