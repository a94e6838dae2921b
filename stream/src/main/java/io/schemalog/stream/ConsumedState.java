package io.schemalog.stream;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import java.math.BigInteger;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mutable form of a {@link Checkpoint}: what the consumer has taken. Owned by its thread. */
final class ConsumedState {
  /** A cancelled rollout never completes, so the oldest pending changes are evicted. */
  static final int MAX_PENDING_CHANGES = 20_000;

  private final String clusterId;
  private final SortedMap<Integer, StartPoint> shards;
  private final SequencedMap<String, PartlyPassedChange> pendingChanges;
  private boolean hasStartTime;

  ConsumedState(Checkpoint start) {
    clusterId = start.clusterId();
    shards = new TreeMap<>(start.shards());
    pendingChanges = new LinkedHashMap<>(start.pendingChanges());
  }

  /**
   * Records {@code delivery} as taken, and appends its events and their signals to {@code output}.
   */
  void consume(Delivery.Events delivery, List<ChangeEvent> output) {
    for (ChangeEvent event : delivery.events()) {
      output.add(event);
      if (event instanceof ChangeEvent.SchemaChanged change && change.rolloutId() != null) {
        String rolloutId = defersRename(change) ? null : change.rolloutId();
        markPassed(change.changeId(), rolloutId, change.position(), output);
      }
    }
    if (delivery.next() instanceof StartPoint.After after) {
      delivery.window().setPolledIndex(after.position().index());
      for (String changeId : delivery.passedChangeIds()) {
        markPassed(changeId, null, after.position(), output);
      }
    }
    shards.put(delivery.window().shard(), delivery.next());
  }

  /** Records {@code serverTime} for the shards that have not answered yet. */
  void setStartTime(Instant serverTime) {
    if (!hasStartTime) {
      hasStartTime = true;
      shards.replaceAll((_, start) ->
          start instanceof StartPoint.Now now
              ? new StartPoint.Now(now.clockId(), now.nanoTime(), serverTime)
              : start);
    }
  }

  Checkpoint toCheckpoint() {
    return new Checkpoint(clusterId, shards, pendingChanges);
  }

  /** Returns whether {@code change} is a step of a rename after which events keep the old name. */
  private static boolean defersRename(ChangeEvent.SchemaChanged change) {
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
          return true;
        }
      }
    }
    return false;
  }

  /** Appends no signal if {@code rolloutId} is null on every shard. */
  private void markPassed(
      String changeId, @Nullable String rolloutId, LogPosition position, List<ChangeEvent> output) {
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
      output.add(new ChangeEvent.ChangePassed(position, changeId, knownRolloutId));
    }
  }
}
