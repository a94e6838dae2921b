package io.schemalog.stream;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterConfig;
import java.math.BigInteger;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mutable form of a {@link Checkpoint}: what the consumer has taken. Not thread-safe. */
final class ConsumedState {
  /** A cancelled rollout never completes, so the oldest pending changes are evicted. */
  static final int MAX_PENDING_CHANGES = 20_000;

  private final String clusterId;
  private final SortedMap<Integer, StartPoint> shards;
  private final SequencedMap<String, PartlyPassedChange> pendingChanges;
  private final @Nullable String readerId;
  final TableCoverage coverage;
  private volatile @Nullable Instant startTime;
  private int shardListVersion;

  /** The argument of the latest {@link #followShardList}. */
  private volatile @Nullable ClusterConfig followedConfig;

  ConsumedState(Checkpoint start, TableCoverage coverage) {
    clusterId = start.clusterId();
    readerId = start.readerId();
    this.coverage = coverage;
    shardListVersion = start.shardListVersion();
    shards = new TreeMap<>(start.shards());
    pendingChanges = new LinkedHashMap<>(start.pendingChanges());
  }

  /** Records {@code batch} as taken, and passes its events and their signals to {@code output}. */
  void consume(EventBatch batch, Consumer<ChangeEvent> output) {
    for (ChangeEvent event : batch.events()) {
      output.accept(event);
      if (event instanceof ChangeEvent.SchemaChanged change && change.rolloutId() != null) {
        markPassed(change.changeId(), findSignal(change), change.position(), output);
      }
    }
    advance(batch.shard(), batch.next(), batch.passedChangeIds(), null, output);
  }

  /** Moves {@code shard} to {@code next}, where it has passed {@code changeIds}. */
  void advance(
      int shard,
      StartPoint next,
      List<String> changeIds,
      @Nullable String rolloutId,
      Consumer<ChangeEvent> output) {
    if (next instanceof StartPoint.After after) {
      for (String changeId : changeIds) {
        markPassed(changeId, rolloutId, after.position(), output);
      }
    }
    shards.put(shard, next);
  }

  /** Records {@code serverTime} for the shards that have not answered yet. */
  void setStartTime(Instant serverTime) {
    if (startTime == null) {
      startTime = serverTime;
      shards.replaceAll((_, start) ->
          start instanceof StartPoint.Now now
              ? new StartPoint.Now(now.clockId(), now.nanoTime(), serverTime)
              : start);
    }
  }

  /** Returns the argument of {@link #setStartTime}, or null. May be called from any thread. */
  @Nullable Instant findStartTime() {
    return startTime;
  }

  boolean hasShard(int shard) {
    return shards.containsKey(shard);
  }

  Checkpoint toCheckpoint() {
    return new Checkpoint(
        clusterId, shards, pendingChanges, coverage.findTables(), readerId, shardListVersion);
  }

  /** See {@link ShardListFollower#follow}. After an exception nothing has changed. */
  void followShardList(ClusterConfig config, boolean isFixed) throws ForeignPositionException {
    Checkpoint next = ShardListFollower.follow(toCheckpoint(), config, isFixed);
    shards.clear();
    shards.putAll(next.shards());
    pendingChanges.putAll(next.pendingChanges());
    shardListVersion = next.shardListVersion();
    followedConfig = config;
  }

  /**
   * Follows the shards that {@code leader} has followed, once this state has passed the retired
   * ones.
   */
  void followShardList(ConsumedState leader) {
    ClusterConfig config = leader.followedConfig;
    try {
      if (config != null) {
        followShardList(config, leader.shardListVersion == Checkpoint.FIXED_SHARDS);
      }
    } catch (ForeignPositionException _) {
      // The last events of a retired shard are not acknowledged yet.
    }
  }

  /**
   * Returns the rollout id with which {@code change} is signalled as passed. A step of a rename has
   * none if later events keep the old name.
   */
  static @Nullable String findSignal(ChangeEvent.SchemaChanged change) {
    for (TableOperation table : change.operations()) {
      if (table.before() == null || table.after() == null) {
        continue;
      }
      for (Column column : table.after().columns()) {
        Column previous = table.before().findColumnById(column.id());
        if (previous != null
            && column.alias() != null
            && !column.alias().isOldName()
            && column.name().equals(previous.name())
            && (previous.alias() == null || !previous.lineage().equals(column.lineage()))) {
          return null;
        }
      }
    }
    return change.rolloutId();
  }

  /** Gives no signal if {@code rolloutId} is null on every shard. */
  private void markPassed(
      String changeId,
      @Nullable String rolloutId,
      LogPosition position,
      Consumer<ChangeEvent> output) {
    PartlyPassedChange previous =
        pendingChanges.getOrDefault(changeId, new PartlyPassedChange(null, BigInteger.ZERO));
    String knownRolloutId = rolloutId != null ? rolloutId : previous.rolloutId();
    BigInteger shardMask = previous.shardMask().setBit(position.shard());
    if (shardMask.bitCount() < shards.size()) {
      pendingChanges.put(changeId, new PartlyPassedChange(knownRolloutId, shardMask));
      if (pendingChanges.size() > MAX_PENDING_CHANGES) {
        pendingChanges.pollFirstEntry();
      }
      return;
    }
    pendingChanges.remove(changeId);
    if (knownRolloutId != null) {
      output.accept(new ChangeEvent.ChangePassed(position, changeId, knownRolloutId));
    }
  }
}
