package io.schemalog.stream;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision.Retirement;
import io.schemalog.protocol.cluster.ConfigRevision.ShardHistory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Brings a checkpoint to the shards that a cluster has now. A reader of all shards takes an added
 * one from a snapshot. Any reader drops a retired one only if it has read that to its end.
 */
final class ShardListFollower {
  private final SortedMap<Integer, StartPoint> shards;
  private final Map<String, PartlyPassedChange> pendingChanges;

  private ShardListFollower(Checkpoint checkpoint) {
    shards = new TreeMap<>(checkpoint.shards());
    pendingChanges = new LinkedHashMap<>(checkpoint.pendingChanges());
  }

  /** {@code isFixed} says that the reader has selected its shards, whatever the checkpoint says. */
  static Checkpoint follow(Checkpoint checkpoint, ClusterConfig config, boolean isFixed)
      throws ForeignPositionException {
    ShardHistory history = config.revision().shards();
    int knownVersion = checkpoint.shardListVersion();
    if (history.firstCount() == 0 || knownVersion > config.revision().version()) {
      return checkpoint;
    }
    boolean readsAll =
        !isFixed
            && (knownVersion > 0
                || (knownVersion == 0
                    && checkpoint.shards().size() == history.firstCount()
                    && checkpoint.shards().lastKey() == history.firstCount() - 1));
    ShardListFollower follower = new ShardListFollower(checkpoint);
    for (Retirement end : history.listFinishedRetirements()) {
      // A later shard with that number refuses the positions of this one by itself.
      if ((readsAll && end.version() > knownVersion)
          || (end.shard() >= config.getJoinedShardCount()
              && follower.shards.containsKey(end.shard())
              && isLatest(history, end))) {
        follower.dropShard(end);
      }
    }
    for (int shard = 0; readsAll && shard < config.getJoinedShardCount(); shard++) {
      follower.addShard(shard);
    }
    return new Checkpoint(
        checkpoint.clusterId(),
        follower.shards,
        follower.pendingChanges,
        checkpoint.tables(),
        checkpoint.readerId(),
        readsAll ? config.revision().version() : Checkpoint.FIXED_SHARDS);
  }

  private static boolean isLatest(ShardHistory history, Retirement end) {
    return history.retirements().stream()
        .noneMatch(other -> other.shard() == end.shard() && other.version() > end.version());
  }

  private void dropShard(Retirement end) throws ForeignPositionException {
    int shard = end.shard();
    if (!(shards.remove(shard) instanceof StartPoint.After after)
        || after.position().index() < end.lastIndex()) {
      throw new ForeignPositionException(
          "the reader's position on shard " + shard,
          "that shard was retired at index %d, which the reader had not reached; start again from a snapshot"
              .formatted(end.lastIndex()));
    } else if (shards.isEmpty()) {
      throw new ForeignPositionException(
          "the checkpoint", "all its shards are retired, and it has read them to their ends");
    }
    pendingChanges.replaceAll((_, change) ->
        new PartlyPassedChange(change.rolloutId(), change.shardMask().clearBit(shard)));
  }

  /** No rollout is unfinished while a shard is added, so its snapshot has the pending changes. */
  private void addShard(int shard) {
    if (shards.putIfAbsent(shard, StartPoint.SNAPSHOT) == null) {
      pendingChanges.replaceAll((_, change) ->
          new PartlyPassedChange(change.rolloutId(), change.shardMask().setBit(shard)));
    }
  }
}
