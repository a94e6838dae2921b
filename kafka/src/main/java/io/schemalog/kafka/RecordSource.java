package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.UnloggedChangeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads one task's shards as records. A record's offset is the last whole transaction at or before
 * it, so a restart repeats part of a transaction or snapshot and never skips one.
 *
 * <p>A repeated snapshot lacks the rows that were deleted since the first attempt, which Kafka may
 * hold. So no snapshot starts until Connect has committed a position before it, and a repeated one
 * is preceded by the deletes since that position. Owned by the task's thread.
 */
final class RecordSource implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /**
   * Heartbeats carry the offsets of shards that advance without records, before they are pruned.
   */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  private final ConnectorOptions options;
  private final String clusterId;
  private final List<Integer> shards;
  private final OffsetStorageReader storage;
  private final RecordFactory factory;
  private final Map<Integer, ShardOffset> offsets;
  private final Map<Integer, ShardOffset> sentOffsets;

  /** The shards of which Kafka may hold rows. */
  private final Set<Integer> startedShards;

  private @Nullable ChangeStreamReader locator;
  private @Nullable ChangeStreamReader reader;
  private Deadline nextHeartbeat = Deadline.after(HEARTBEAT_INTERVAL);

  RecordSource(
      ConnectorOptions options,
      ClusterConfig cluster,
      List<Integer> shards,
      OffsetStorageReader storage) {
    this.options = options;
    this.clusterId = cluster.clusterId();
    this.shards = shards;
    this.storage = storage;
    factory = new RecordFactory(options.topicPrefix(), cluster.getDatabase());
    offsets = readCommittedOffsets();
    sentOffsets = new HashMap<>(offsets);
    startedShards = new HashSet<>(offsets.keySet());
  }

  static ConnectException describeRefusal(StreamRefusedException refusal) {
    String advice =
        refusal instanceof UnloggedChangeException
            ? "; the connector's property for this is accept.unlogged"
            : "; reset the connector's offsets and its sinks to start from a snapshot";
    return new ConnectException(refusal.getMessage() + advice, refusal);
  }

  List<SourceRecord> poll() throws StreamRefusedException, InterruptedException {
    List<SourceRecord> records = new ArrayList<>();
    if (reader != null) {
      reader.pollInParallel(POLL_TIMEOUT, 1, batch -> convertBatch(batch, records));
      if (nextHeartbeat.hasPassed()) {
        addHeartbeats(records);
      }
    } else if (options.startsWithSnapshot() && offsets.size() < shards.size()) {
      locateNewShards();
      addHeartbeats(records);
    } else if (options.startsWithSnapshot() && readCommittedOffsets().size() < shards.size()) {
      Thread.sleep(POLL_TIMEOUT);
    } else {
      reader = openReader();
    }
    return records;
  }

  @Override
  public void close() {
    if (locator != null) {
      locator.close();
    }
    if (reader != null) {
      reader.close();
    }
  }

  private Map<Integer, ShardOffset> readCommittedOffsets() {
    Map<Integer, ShardOffset> committed = new HashMap<>();
    for (Map<String, Object> stored :
        storage.offsets(shards.stream().map(ShardOffset::createPartition).toList()).values()) {
      if (stored != null) {
        ShardOffset offset = ShardOffset.fromMap(stored);
        committed.put(offset.getShard(), offset);
      }
    }
    return committed;
  }

  /** Gives each shard without an offset the end of its log, once all have answered. */
  private void locateNewShards() throws StreamRefusedException, InterruptedException {
    if (locator == null) {
      List<Integer> newShards =
          shards.stream().filter(shard -> !offsets.containsKey(shard)).toList();
      locator =
          ChangeStreamReader.open(
              options.clusterDirectory(),
              options.createReaderOptions().shards(newShards).untilNow(true));
    }
    locator.poll(POLL_TIMEOUT);
    if (locator.isFinished()) {
      locator
          .getCheckpoint()
          .shards()
          .forEach((shard, end) ->
              offsets.put(shard, new ShardOffset(clusterId, (StartPoint.After) end, true)));
      locator.close();
    }
  }

  private ChangeStreamReader openReader() throws StreamRefusedException {
    SortedMap<Integer, StartPoint> starts = new TreeMap<>();
    shards.forEach(shard -> starts.put(shard, StartPoint.EARLIEST));
    offsets.forEach((shard, offset) ->
        starts.put(shard, offset.needsSnapshot() ? StartPoint.SNAPSHOT : offset.after()));
    // The library refuses a checkpoint from another cluster.
    String storedClusterId =
        offsets.values().stream()
            .map(ShardOffset::clusterId)
            .filter(id -> !id.equals(clusterId))
            .findAny()
            .orElse(clusterId);
    return open(new Checkpoint(storedClusterId, starts, Map.of()));
  }

  private ChangeStreamReader open(Checkpoint start) throws StreamRefusedException {
    ReaderOptions readerOptions = options.createReaderOptions().resume(start);
    return ChangeStreamReader.open(options.clusterDirectory(), readerOptions);
  }

  private void convertBatch(EventBatch batch, List<SourceRecord> records) {
    int shard = batch.shard();
    for (ChangeEvent event : batch.events()) {
      ShardOffset previous = requireNonNull(offsets.get(shard));
      if (event instanceof ChangeEvent.SnapshotStarted && !startedShards.add(shard)) {
        addDeletes(previous, event.position(), records);
      }
      StartPoint.After next = StartPoint.findAfter(event);
      ShardOffset offset = next == null ? previous : new ShardOffset(clusterId, next, false);
      offsets.put(shard, offset);
      if (factory.addRecords(event, previous, offset, records)) {
        sentOffsets.put(shard, offset);
      }
    }
    if (batch.next() instanceof StartPoint.After next) {
      ShardOffset previous = offsets.put(shard, new ShardOffset(clusterId, next, false));
      if (previous != null && previous.needsSnapshot()) {
        addHeartbeats(records);
      }
    }
  }

  /** Adds the deletes after {@code offset} that the snapshot at {@code end} reflects. */
  private void addDeletes(ShardOffset offset, LogPosition end, List<SourceRecord> records) {
    Checkpoint start =
        new Checkpoint(clusterId, new TreeMap<>(Map.of(end.shard(), offset.after())), Map.of());
    try (ChangeStreamReader replay = open(start)) {
      while (requireNonNull(replay.getCheckpoint().findPosition(end.shard())).index()
          < end.index()) {
        for (ChangeEvent event : replay.poll(POLL_TIMEOUT)) {
          if (event instanceof ChangeEvent.RowChanged row
              && row.after() == null
              && row.position().index() <= end.index()) {
            factory.addRecords(row, offset, offset, records);
          }
        }
      }
    } catch (StreamRefusedException e) {
      throw describeRefusal(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(
          "interrupted while reading the deletes of shard " + end.shard(), e);
    }
  }

  private void addHeartbeats(List<SourceRecord> records) {
    nextHeartbeat = Deadline.after(HEARTBEAT_INTERVAL);
    offsets.forEach((shard, offset) -> {
      ShardOffset sent = sentOffsets.put(shard, offset);
      if (!offset.equals(sent)) {
        records.add(factory.createHeartbeat(offset));
      }
    });
  }
}
