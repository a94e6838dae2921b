package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.record.ShardTypeCheck;
import io.schemalog.kafka.shard.OffsetMigration;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.ShardPoller;
import io.schemalog.kafka.shard.ShardRun;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.UnloggedChangeException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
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
  private final SequencedMap<Integer, ShardRun> runs = new LinkedHashMap<>();

  private @Nullable NettyEventLoop loop;
  private @Nullable RecordFactory recordFactory;
  private @Nullable StoredOffsets storedOffsets;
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
    String taskId = UUID.randomUUID().toString();
    storedOffsets = new StoredOffsets(context.offsetStorageReader(), taskId);
    List<Integer> allShards = IntStream.range(0, directory.config().shardCount()).boxed().toList();
    Map<Integer, ShardOffset> offsets = storedOffsets.readInitialOffsets(allShards);
    RecordOptions options = settings.createRecordOptions(directory.config(), offsets.values());
    RecordFactory records =
        new RecordFactory(options, taskId, settings.getStart().equals(StartPoint.SNAPSHOT));
    recordFactory = records;
    NettyEventLoop started = NettyEventLoop.start(directory, Credential.STREAM, "schemalog-source");
    loop = started;
    loop.setFailureHandler(cause -> loopFailure = cause);
    pauses.start(loop);
    OffsetMigration.Target target = settings.createMigrationTarget(options);
    TopicState initial =
        TopicState.createInitial(options.hasShardInKey())
            .withNewNames(target.takesNewNames())
            .withAcceptedGlobs(target.acceptedGlobs(), null)
            .withSelection(TableSelection.of(target.globs()));
    ShardTypeCheck typeCheck = new ShardTypeCheck(options);
    ShardComparison comparison =
        new ShardComparison(
            started,
            allShards.size(),
            new TableFilter(target.globs()).withNewNames(target.takesNewNames()),
            offsets,
            settings.getStart(),
            typeCheck);
    for (int shard : shards) {
      runs.put(
          shard,
          new ShardRun(
              offsets.get(shard),
              offset -> new OffsetMigration(started, offset, target),
              offset -> comparison.compareTables(shard, offset),
              offset ->
                  new ShardPoller(
                      started,
                      directory.config(),
                      shard,
                      () -> settings.createReaderOptions(shards.size()),
                      offset,
                      records.reconcileTypes(
                          typeCheck.addUnsharedTypes(
                              shard, offset == null ? initial : offset.topics())),
                      Duration.ofMillis(settings.getInt(ConnectorSettings.HEARTBEAT_INTERVAL)))));
    }
    storedOffsets.watchShards(shards, allShards);
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    if (loopFailure != null) {
      throw new ConnectException("the stream reader's event loop has failed", loopFailure);
    }
    RecordFactory records = requireNonNull(recordFactory);
    if (failure == null && !pauses.mayBeReplaced()) {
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
      checkCommits(records);
      for (int remaining = runs.size();
          remaining > 0 && records.getRecordCount() < MAX_POLL_RECORDS;
          remaining--) {
        Map.Entry<Integer, ShardRun> next = runs.firstEntry();
        runs.putLast(next.getKey(), next.getValue());
        ShardOffset foreign = requireNonNull(storedOffsets).pollForeignOffset(next.getKey());
        if (foreign != null && next.getValue().rewindTo(foreign)) {
          LOGGER.warn(
              "A replaced task has written records of shard {}; repeating the later ones",
              next.getKey());
        }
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
    runs.values().forEach(ShardRun::close);
    if (storedOffsets != null) {
      storedOffsets.close();
    }
    if (loop != null) {
      loop.close();
    }
  }

  @Override
  public String version() {
    return SchemalogSourceConnector.VERSION;
  }

  private void checkCommits(RecordFactory records) throws StreamRefusedException {
    if (!nextCommitCheck.hasPassed()) {
      return;
    }
    var fills = requireNonNull(storedOffsets).getFills();
    records.addSentTypes(requireNonNull(storedOffsets).getSentTypes());
    records.addSentTables(requireNonNull(storedOffsets).getCountedTables());
    runs.forEach((shard, run) ->
        run.updateTopics(state ->
            records.reconcileTypes(
                records.addSharedTypes(shard, records.reconcileFills(state, fills)))));
    List<Integer> shards =
        runs.keySet().stream()
            .filter(shard -> requireNonNull(runs.get(shard)).isAwaitingCommit())
            .toList();
    if (!shards.isEmpty()) {
      LOGGER.info("The snapshots of shards {} wait for the worker's next offset commit", shards);
      for (var committed : requireNonNull(storedOffsets).readOffsets(shards).entrySet()) {
        requireNonNull(runs.get(committed.getKey())).onCommitted(committed.getValue());
      }
    }
    nextCommitCheck = Deadline.after(COMMIT_CHECK_INTERVAL);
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
