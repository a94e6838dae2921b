package io.schemalog.agent;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.replication.storage.Disk;
import java.nio.file.Files;
import java.util.Optional;

/** An empty file that records the shard count by which a server's rows were placed. */
record ShardCountMarker(ClusterDirectory directory, Disk disk) {
  private static final String PREFIX = ClusterDirectory.SHARD_COUNT_PREFIX;

  /** Closes the disk and throws if the marker has another count than the cluster file. */
  void checkShardCount() {
    int shardCount = directory.config().shardCount();
    String name = findFileName().orElse(PREFIX + shardCount);
    // The count of MySQL shards can change, and the cluster then stores it.
    if (!name.equals(PREFIX + shardCount)
        && directory.config().revision().shards().firstCount() == 0) {
      // A packed process outlives this failure, and must be able to lock the directory again.
      disk.close();
      throw new IllegalStateException(
          "the data belongs to a cluster of %1$s shards, as its file '%2$s' records, but cluster.yaml lists %3$d; use the original cluster.yaml, or delete '%2$s' if an incomplete one created it"
              .formatted(name.substring(PREFIX.length()), name, shardCount));
    }
  }

  /**
   * Creates the marker of an upgraded or empty server, once both peers have the same count. They
   * may read the same incomplete file, which the directory of a further shard reveals.
   */
  void recordShardCount() {
    int shardCount = directory.config().shardCount();
    if (findFileName().isEmpty()
        && NodeName.serversOf(shardCount).stream()
            .map(directory::getDataDirectory)
            .noneMatch(Files::exists)) {
      disk.createFile(PREFIX + shardCount).close();
      disk.syncDirectory();
    }
  }

  private Optional<String> findFileName() {
    return disk.listFiles().stream().filter(file -> file.startsWith(PREFIX)).findFirst();
  }
}
