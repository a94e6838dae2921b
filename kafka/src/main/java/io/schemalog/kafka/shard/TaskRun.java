package io.schemalog.kafka.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StreamRefusedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Reads the shards of one task. Not thread-safe. */
public final class TaskRun implements AutoCloseable {
  private final LeaderClient registryLeader;
  private final FieldRegistry fields;
  private final ImportBarrier barrier;
  private final Activity activity = new Activity();

  /** By shard, least recently polled first. */
  private final SequencedMap<Integer, ShardRun> runs = new LinkedHashMap<>();

  /**
   * {@code offsets} are in the form that Connect stores, for each shard of any task that has one.
   */
  public TaskRun(
      EventLoop loop,
      ClusterConfig cluster,
      SourceSettings settings,
      List<Integer> shards,
      Map<Integer, Map<String, Object>> offsets,
      RecordWriter output) {
    registryLeader = new LeaderClient(loop, FieldRegistry.SHARD);
    String registryName = SourceSettings.getFieldRegistryName(settings.topicPrefix());
    fields = new FieldRegistry(new Registry(registryLeader, registryName), settings.rules());
    barrier = new ImportBarrier(fields, settings.connectorName(), offsets);
    int bufferBytes = ReaderOptions.DEFAULT_BUFFER_BYTES / Math.max(1, shards.size());
    for (int shard : shards) {
      LeaderClient leader = new LeaderClient(loop, shard);
      // Rows that the topics have may have moved to an added shard before its log began.
      boolean isAdded =
          !offsets.isEmpty()
              && !offsets.containsKey(shard)
              && cluster.revision().shards().addedVersions().containsKey(shard);
      var context =
          new ShardContext(
              loop,
              cluster,
              shard,
              isAdded ? settings.withSnapshotStart() : settings,
              bufferBytes,
              leader,
              fields,
              output,
              activity);
      runs.put(shard, new ShardRun(context, barrier, offsets.get(shard)));
    }
  }

  /** Polls each shard once, without blocking, unless the output {@code isFull} before its turn. */
  public void poll(BooleanSupplier isFull) throws StreamRefusedException, InterruptedException {
    fields.poll();
    for (int remaining = runs.size(); remaining > 0 && !isFull.getAsBoolean(); remaining--) {
      Map.Entry<Integer, ShardRun> next = runs.firstEntry();
      runs.putLast(next.getKey(), next.getValue());
      next.getValue().poll();
    }
  }

  /**
   * Returns whether a shard rereads rows or writes a registry, so that a poll should follow soon.
   */
  public boolean isBusy() {
    return activity.pollProgress()
        || fields.isWriting()
        || runs.values().stream().anyMatch(ShardRun::isSaving);
  }

  /** Returns the shards that deliver nothing until {@link #onCommitted}. */
  public List<Integer> listBlockedShards() {
    return listShards(ShardRun::isAwaitingCommit);
  }

  /** Returns the shards, of any task, for whose former types all records wait. */
  public List<Integer> listUnimportedShards() {
    return barrier.listAwaitedShards();
  }

  /** Returns the shards for which {@link #onCommitted} can have an effect. */
  public List<Integer> listUncommittedShards() {
    return listShards(run -> run.isAwaitingCommit() || run.hasUncommittedGeneration());
  }

  /** Reports the offset from which a restart would now resume its shard. */
  public void onCommitted(ShardOffset committed) {
    requireNonNull(runs.get(committed.getShard())).onCommitted(committed);
  }

  @Override
  public void close() {
    runs.values().forEach(ShardRun::close);
    registryLeader.close();
  }

  private List<Integer> listShards(Predicate<ShardRun> test) {
    return runs.entrySet().stream()
        .filter(entry -> test.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
