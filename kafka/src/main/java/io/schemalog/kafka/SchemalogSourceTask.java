package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.ShardPoller;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.UnloggedChangeException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads some shards on one event loop. Connect calls the methods on the task's thread. */
public final class SchemalogSourceTask extends SourceTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemalogSourceTask.class);
  private static final Duration IDLE_DELAY = Duration.ofMillis(20);
  private static final Duration COMMIT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A poll reads no further shard once it has this many records. */
  private static final int MAX_POLL_RECORDS = 2048;

  /** By shard, least recently polled first. */
  private final SequencedMap<Integer, ShardPoller> pollers = new LinkedHashMap<>();

  private @Nullable NettyEventLoop loop;
  private @Nullable RecordFactory recordFactory;
  private Deadline nextCommitCheck = Deadline.after(Duration.ZERO);
  private final PauseDetector pauses = new PauseDetector();
  private volatile @Nullable Throwable loopFailure;

  /** Thrown once the records that precede it have been returned. */
  private @Nullable RuntimeException failure;

  @Override
  public void start(Map<String, String> properties) {
    ConnectorSettings settings = new ConnectorSettings(properties);
    ClusterDirectory directory = settings.openDirectory();

    List<Integer> shards =
        Arrays.stream(requireNonNull(properties.get(ConnectorSettings.TASK_SHARDS)).split(","))
            .map(Integer::valueOf)
            .toList();
    Map<Integer, ShardOffset> offsets =
        readOffsets(IntStream.range(0, directory.config().shardCount()).boxed().toList());
    RecordOptions options = settings.createRecordOptions(directory.config(), offsets.values());
    recordFactory = new RecordFactory(options);
    loop = NettyEventLoop.start(directory, Credential.STREAM, "schemalog-source");
    loop.setFailureHandler(cause -> loopFailure = cause);
    pauses.start(loop);
    try {
      for (int shard : shards) {
        ShardOffset stored = offsets.get(shard);
        TopicState topics =
            stored != null
                ? stored.topics()
                : new TopicState(options.hasShardInKey(), List.of(), List.of(), List.of());
        pollers.put(
            shard,
            new ShardPoller(
                loop,
                directory.config(),
                shard,
                () -> settings.createReaderOptions(shards.size()),
                stored,
                topics.withGlobs(
                    settings.getList(ConnectorSettings.TABLES), options.acceptsDdlChange()),
                Duration.ofMillis(settings.getInt(ConnectorSettings.HEARTBEAT_INTERVAL))));
      }
    } catch (StreamRefusedException e) {
      throw explainRefusal(e);
    }
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    if (loopFailure != null) {
      throw new ConnectException("the stream reader's event loop has failed", loopFailure);
    }
    RecordFactory records = requireNonNull(recordFactory);
    if (failure == null && !pauses.mayBeReplaced()) {
      checkCommits();
      collectRecords(records);
    }
    if (records.getRecordCount() == 0 && failure != null) {
      throw failure;
    }
    if (records.getRecordCount() == 0 || pauses.mayBeReplaced()) {
      Thread.sleep(IDLE_DELAY);
      return List.of();
    }
    return records.drainRecords();
  }

  private void collectRecords(RecordFactory records) throws InterruptedException {
    try {
      for (int remaining = pollers.size();
          remaining > 0 && records.getRecordCount() < MAX_POLL_RECORDS;
          remaining--) {
        Map.Entry<Integer, ShardPoller> next = pollers.firstEntry();
        pollers.putLast(next.getKey(), next.getValue());
        next.getValue().poll(records);
      }
    } catch (StreamRefusedException e) {
      failure = explainRefusal(e);
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  @Override
  public void stop() {
    pollers.values().forEach(ShardPoller::close);
    if (loop != null) {
      loop.close();
    }
  }

  @Override
  public String version() {
    return SchemalogSourceConnector.VERSION;
  }

  private void checkCommits() {
    if (!nextCommitCheck.hasPassed()) {
      return;
    }
    List<Integer> shards =
        pollers.keySet().stream()
            .filter(shard -> requireNonNull(pollers.get(shard)).isAwaitingCommit())
            .toList();
    if (!shards.isEmpty()) {
      LOGGER.info("The snapshots of shards {} wait for the worker's next offset commit", shards);
      readOffsets(shards)
          .forEach((shard, offset) -> requireNonNull(pollers.get(shard)).onCommitted(offset));
    }
    nextCommitCheck = Deadline.after(COMMIT_CHECK_INTERVAL);
  }

  /** Returns the committed offsets of those of {@code shards} that have one. */
  private Map<Integer, ShardOffset> readOffsets(List<Integer> shards) {
    Map<Map<String, String>, Map<String, Object>> stored =
        context
            .offsetStorageReader()
            .offsets(shards.stream().map(RecordFactory::createPartition).toList());
    Map<Integer, ShardOffset> offsets = new HashMap<>();
    for (int shard : shards) {
      Map<String, Object> offset = stored.get(RecordFactory.createPartition(shard));
      if (offset != null) {
        offsets.put(shard, ShardOffset.parse(shard, offset));
      }
    }
    return offsets;
  }

  private static ConnectException explainRefusal(StreamRefusedException refusal) {
    String remedy =
        refusal instanceof UnloggedChangeException
            ? "The connector's property for --accept-unlogged is accept.unlogged."
            : "To start again from a snapshot, stop the connector, delete its offsets (DELETE"
                + " /connectors/NAME/offsets), empty its sinks and resume it with start=snapshot.";
    return new ConnectException(refusal.getMessage() + ". " + remedy, refusal);
  }
}
