package io.schemalog.agent;

import io.schemalog.replication.storage.Disk;

/** An empty file that records the shard count by which a server's rows were placed. */
final class ShardCountMarker {
  private static final String PREFIX = "shards-";

  private ShardCountMarker() {}

  /**
   * Creates the marker if there is none, and returns {@code disk}. Throws if it has another count.
   */
  static Disk checkShardCount(Disk disk, int shardCount) {
    String name =
        disk.listFiles().stream().filter(file -> file.startsWith(PREFIX)).findFirst().orElse(null);
    if (name == null) {
      disk.createFile(PREFIX + shardCount).close();
      disk.syncDirectory();
    } else if (!name.equals(PREFIX + shardCount)) {
      throw new IllegalStateException(
          "the data belongs to a cluster of %1$s shards, as its file '%2$s' records, but cluster.yaml lists %3$d; use the original cluster.yaml, or delete '%2$s' if an incomplete one created it"
              .formatted(name.substring(PREFIX.length()), name, shardCount));
    }
    return disk;
  }
}
