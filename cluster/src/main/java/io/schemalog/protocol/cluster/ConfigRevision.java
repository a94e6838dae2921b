package io.schemalog.protocol.cluster;

import io.schemalog.catalog.placement.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of the changes that a running cluster has made to its configuration. See
 * journal/stored-configuration.md.
 *
 * @param version counts the stored configurations, and is 0 before the first
 * @param ruleEpoch rises with each change that forbids a route which routers could use before
 * @param transition null unless the placement is being changed
 * @param lastRemovedRouter null if no router has been removed
 */
public record ConfigRevision(
    int version,
    int ruleEpoch,
    @Nullable Transition transition,
    ShardHistory shards,
    @Nullable RemovedRouter lastRemovedRouter) {
  /** For how long after its last confirmation a router may use the rules of an epoch. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  public static final ConfigRevision NONE = new ConfigRevision(0, 0, null, ShardHistory.NONE, null);

  /** While it lasts, routers run only what is right under both the placement and {@code target}. */
  public record Transition(Placement target, Phase phase) {}

  /** What the rows' shards can be relied on to be during a transition. */
  public enum Phase {
    /** The rows were found to fit both placements, and are checked again after the fence. */
    CHECKING,
    /** The user will move rows, once the earlier epoch's statements have ended. */
    PAUSING,
    /** The user is moving rows. */
    PAUSED
  }

  /**
   * How the list of shards has changed.
   *
   * @param firstCount the shard count at the cluster's creation, or 0 if it has never changed
   * @param joiningCount how many of the last shards routers and readers do not use yet
   * @param addedVersions the version that first listed each added shard, which tells it from a
   *     retired one with its number
   * @param retirements oldest first
   */
  public record ShardHistory(
      int firstCount,
      int joiningCount,
      Map<Integer, Integer> addedVersions,
      List<Retirement> retirements) {
    static final ShardHistory NONE = new ShardHistory(0, 0, Map.of(), List.of());

    /** Returns 0 for a shard that the cluster was created with. */
    public int getAddedVersion(int shard) {
      return addedVersions.getOrDefault(shard, 0);
    }

    public ShardHistory withJoiningCount(int count) {
      return new ShardHistory(firstCount, count, addedVersions, retirements);
    }

    public ShardHistory withRetirements(List<Retirement> newRetirements) {
      return new ShardHistory(firstCount, joiningCount, addedVersions, List.copyOf(newRetirements));
    }

    /** Omits the retirements that still wait for readers. */
    public List<Retirement> listFinishedRetirements() {
      return retirements.stream().filter(Retirement::isFinished).toList();
    }
  }

  /**
   * The end of a shard.
   *
   * @param lastIndex the log index that a reader must have reached to have all its routed rows'
   *     events
   * @param version the first version without the shard, or 0 while it waits for its readers
   */
  public record Retirement(int shard, long lastIndex, int version) {
    public boolean isFinished() {
      return version > 0;
    }
  }

  /** Its records of the use of columns are lost. */
  public record RemovedRouter(NodeName name, long timeMillis) {}

  public ConfigRevision withVersion(int newVersion) {
    return new ConfigRevision(newVersion, ruleEpoch, transition, shards, lastRemovedRouter);
  }

  public ConfigRevision withTransition(int newEpoch, @Nullable Transition newTransition) {
    return new ConfigRevision(version, newEpoch, newTransition, shards, lastRemovedRouter);
  }

  public ConfigRevision withShards(ShardHistory newShards) {
    return new ConfigRevision(version, ruleEpoch, transition, newShards, lastRemovedRouter);
  }

  public ConfigRevision withRemovedRouter(RemovedRouter router) {
    return new ConfigRevision(version, ruleEpoch, transition, shards, router);
  }
}
