package io.schemalog.kafka;

import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.shard.ColumnFills;
import io.schemalog.kafka.shard.SentTypes;
import io.schemalog.kafka.shard.ShardOffset;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The offsets that Connect has committed. Without transactions, a replaced task can still write
 * records after its successor's. Its worker then commits their offset, for which this watches.
 */
final class StoredOffsets implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredOffsets.class);

  /** A foreign offset is visible only until this task's next commit. */
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);

  private static final Duration FILL_INTERVAL = Duration.ofSeconds(2);

  private volatile Set<ColumnFills.Fill> fills = Set.of();
  private volatile Set<SentTypes.Entry> sentTypes = Set.of();
  private volatile Set<String> countedTables = Set.of();
  private final OffsetStorageReader reader;
  private final String taskId;
  private final Map<Integer, String> knownWriters = new ConcurrentHashMap<>();
  private final Map<Integer, ShardOffset> foreignOffsets = new ConcurrentHashMap<>();
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("schemalog-offset-watcher").factory());

  /** {@code taskId} begins the {@link RecordFactory#WRITER_FIELD} of this task's offsets. */
  StoredOffsets(OffsetStorageReader reader, String taskId) {
    this.reader = reader;
    this.taskId = taskId;
  }

  /** Like {@link #readOffsets}, for the offsets at which the task starts. */
  Map<Integer, ShardOffset> readInitialOffsets(Collection<Integer> shards) {
    var offsets =
        readOffsets(shards, (shard, stored) -> knownWriters.put(shard, getWriter(stored)));
    collectColumns(offsets.values());
    return offsets;
  }

  /** Returns the committed offsets of those of {@code shards} that have one. */
  Map<Integer, ShardOffset> readOffsets(Collection<Integer> shards) {
    return readOffsets(shards, (_, _) -> {});
  }

  private Map<Integer, ShardOffset> readOffsets(
      Collection<Integer> shards, BiConsumer<Integer, Map<String, Object>> visitor) {
    Map<Integer, ShardOffset> offsets = new HashMap<>();
    visitOffsets(
        shards,
        visitor.andThen((shard, stored) -> offsets.put(shard, ShardOffset.parse(shard, stored))));
    return offsets;
  }

  private void visitOffsets(
      Collection<Integer> shards, BiConsumer<Integer, Map<String, Object>> visitor) {
    Map<Map<String, String>, Map<String, Object>> stored =
        reader.offsets(shards.stream().map(RecordFactory::createPartition).toList());
    for (int shard : shards) {
      Map<String, Object> offset = stored.get(RecordFactory.createPartition(shard));
      if (offset != null) {
        visitor.accept(shard, offset);
      }
    }
  }

  void watchShards(List<Integer> taskShards, List<Integer> allShards) {
    scheduleRead(WATCH_INTERVAL, () -> checkWriters(taskShards));
    scheduleRead(FILL_INTERVAL, () -> collectColumns(readOffsets(allShards).values()));
  }

  private void scheduleRead(Duration interval, Runnable read) {
    Runnable attempt =
        () -> {
          try {
            read.run();
          } catch (RuntimeException e) {
            LOGGER.debug("Cannot read the offsets", e);
          }
        };
    var _ = watcher.scheduleWithFixedDelay(attempt, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the fills in the offsets of all shards, as last read. */
  Set<ColumnFills.Fill> getFills() {
    return fills;
  }

  /** Returns the sent types in the offsets of all shards, as last read. */
  Set<SentTypes.Entry> getSentTypes() {
    return sentTypes;
  }

  /** Returns the tables that have a row count in the offset of any shard, as last read. */
  Set<String> getCountedTables() {
    return countedTables;
  }

  private void collectColumns(Collection<ShardOffset> offsets) {
    countedTables =
        offsets.stream()
            .flatMap(offset -> offset.rowCounts().listTables().stream())
            .collect(Collectors.toUnmodifiableSet());
    sentTypes =
        offsets.stream()
            .flatMap(offset -> offset.topics().sentTypes().entries().stream())
            .collect(Collectors.toUnmodifiableSet());
    fills =
        offsets.stream()
            .flatMap(offset -> offset.topics().fills().entries().stream())
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the offset of events that another task has written since the last call, or null. */
  @Nullable ShardOffset pollForeignOffset(int shard) {
    return foreignOffsets.remove(shard);
  }

  void checkWriters(List<Integer> shards) {
    visitOffsets(
        shards,
        (shard, stored) -> {
          String writer = getWriter(stored);
          if (!writer.startsWith(taskId) && !writer.equals(knownWriters.put(shard, writer))) {
            foreignOffsets.put(shard, ShardOffset.parse(shard, stored));
          }
        });
  }

  @Override
  public void close() {
    watcher.shutdown();
  }

  private static String getWriter(Map<String, Object> stored) {
    return Objects.toString(stored.get(RecordFactory.WRITER_FIELD), "");
  }
}
