package io.schemalog.acceptance;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.row.ShardHash;
import java.util.stream.LongStream;

/** Finds primary keys for a given shard. The shard hash is the same for every integer type. */
public final class ShardKeys {
  private ShardKeys() {}

  /** Returns the lowest {@code count} positive integer keys that belong to {@code shard}. */
  public static long[] findKeys(int shardCount, int shard, int count) {
    return LongStream.iterate(1, key -> key + 1)
        .filter(key -> ShardHash.computeShard(key, ColumnType.BIGINT, shardCount) == shard)
        .limit(count)
        .toArray();
  }
}
