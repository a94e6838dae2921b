package io.schemalog.acceptance;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.row.ShardHash;

/** Finds primary keys for a given shard. The shard hash is the same for every integer type. */
public final class ShardKeys {
  private ShardKeys() {}

  /** Returns {@link #findKeys} of each shard. */
  public static long[][] findKeysOfAllShards(int shardCount, int count) {
    long[][] keys = new long[shardCount][count];
    int[] foundCounts = new int[shardCount];
    for (long key = 1, missingCount = (long) shardCount * count; missingCount > 0; key++) {
      int shard = ShardHash.computeShard(key, ColumnType.BIGINT, shardCount);
      if (foundCounts[shard] < count) {
        keys[shard][foundCounts[shard]++] = key;
        missingCount--;
      }
    }
    return keys;
  }

  /** Returns the lowest {@code count} positive integer keys that belong to {@code shard}. */
  public static long[] findKeys(int shardCount, int shard, int count) {
    return findKeysOfAllShards(shardCount, count)[shard];
  }
}
