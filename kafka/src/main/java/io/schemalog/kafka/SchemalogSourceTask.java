package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TaskRun;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.ConfigTransfer;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.UnloggedChangeException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads some shards on one event loop. Connect calls all but {@link #commit} on one thread. */
public final class SchemalogSourceTask extends SourceTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemalogSourceTask.class);
  private static final Duration IDLE_DELAY = Duration.ofMillis(20);
  private static final Duration BUSY_DELAY = Duration.ofMillis(1);
  private static final Duration COMMIT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A poll reads no further shard once it has this many records. */
  private static final int MAX_POLL_RECORDS = 2048;

  private static final String SNAPSHOT_REMEDY =
      "To start again from a snapshot, stop the connector, delete its offsets (DELETE"
          + " /connectors/NAME/offsets), empty its sinks and resume it with start=snapshot.";

  private final TransactionCheck transactionCheck = new TransactionCheck();
  private boolean needsTransactions;
  private @Nullable NettyEventLoop loop;
  private @Nullable RecordFactory recordFactory;
  private @Nullable TaskRun run;
  private @Nullable CompletableFuture<List<ShardOffset>> commitCheck;
  private Deadline nextCommitCheck = Deadline.after(Duration.ZERO);
  private volatile @Nullable Throwable loopFailure;

  /** Thrown once the records that precede it have been returned. */
  private @Nullable RuntimeException failure;

  @Override
  public void start(Map<String, String> properties) {
    PropertyCheck.requireNoErrors(properties);
    needsTransactions = PropertyCheck.needsTransactions(properties);
    ConnectorSettings settings = new ConnectorSettings(properties);
    ClusterDirectory directory = settings.openDirectory();
    List<Integer> shards =
        Arrays.stream(requireNonNull(properties.get(ConnectorSettings.TASK_SHARDS)).split(","))
            .map(Integer::valueOf)
            .toList();
    loop = NettyEventLoop.start(directory, Credential.STREAM, "schemalog-source");
    loop.setFailureHandler(cause -> loopFailure = cause);
    if (directory.config().findMysql() != null) {
      ConfigTransfer.updateDirectory(loop);
    }
    ClusterConfig cluster = directory.config();
    String omission = ShardListMonitor.findUnfinishedShard(cluster, context.offsetStorageReader());
    if (omission != null) {
      throw new ConnectException(
          omission
              + ", so its last events may be missing. "
              + SNAPSHOT_REMEDY
              + " Or delete only that shard's offset, to accept this.");
    }
    shards =
        shards.stream()
            .filter(shard -> !cluster.isRetired(NodeName.server(shard, 0), Integer.MAX_VALUE))
            .toList();
    Map<Integer, Map<String, Object>> offsets =
        readOffsets(IntStream.range(0, cluster.getJoinedShardCount()).boxed().toList());
    RecordOptions options = settings.createRecordOptions(cluster, parseOffsets(offsets));
    recordFactory = new RecordFactory(options, cluster.revision().shards().addedVersions());
    run =
        new TaskRun(
            loop, cluster, settings.createSourceSettings(options), shards, offsets, recordFactory);
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    if (loopFailure != null) {
      throw new ConnectException("the stream reader's event loop has failed", loopFailure);
    }
    if (needsTransactions && !transactionCheck.isConfirmed()) {
      Thread.sleep(IDLE_DELAY);
      return List.of();
    }
    RecordFactory records = requireNonNull(recordFactory);
    TaskRun shards = requireNonNull(run);
    if (failure == null) {
      try {
        checkCommits(shards);
        shards.poll(() -> records.getRecordCount() >= MAX_POLL_RECORDS);
      } catch (StreamRefusedException e) {
        failure = explainRefusal(e);
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (records.getRecordCount() > 0) {
      return records.drainRecords();
    } else if (failure != null) {
      throw failure;
    }
    Thread.sleep(shards.isBusy() ? BUSY_DELAY : IDLE_DELAY);
    return List.of();
  }

  @Override
  public void commit() {
    transactionCheck.recordCommit();
  }

  @Override
  public void stop() {
    if (run != null) {
      run.close();
    }
    if (loop != null) {
      loop.close();
    }
  }

  @Override
  public String version() {
    return SchemalogSourceConnector.VERSION;
  }

  /**
   * Another thread reads the offsets, since that waits for every open transaction in their topic.
   */
  private void checkCommits(TaskRun shards) {
    if (commitCheck != null && commitCheck.isDone()) {
      commitCheck.join().forEach(shards::onCommitted);
      commitCheck = null;
    }
    if (commitCheck != null || !nextCommitCheck.hasPassed()) {
      return;
    }
    nextCommitCheck = Deadline.after(COMMIT_CHECK_INTERVAL);
    List<Integer> blocked = shards.listBlockedShards();
    if (!blocked.isEmpty()) {
      LOGGER.info("The snapshots of shards {} wait for the worker's next offset commit", blocked);
    }
    List<Integer> unimported = shards.listUnimportedShards();
    if (!unimported.isEmpty()) {
      LOGGER.info("Records wait until shards {} have registered their former types", unimported);
    }
    List<Integer> uncommitted = shards.listUncommittedShards();
    if (!uncommitted.isEmpty()) {
      commitCheck =
          CompletableFuture.supplyAsync(
                  () -> parseOffsets(readOffsets(uncommitted)), Thread::startVirtualThread)
              .exceptionally(cause -> {
                LOGGER.warn("Cannot read the committed offsets", cause);
                return List.of();
              });
    }
  }

  /** Returns the committed offsets of those of {@code shards} that have one. */
  private Map<Integer, Map<String, Object>> readOffsets(List<Integer> shards) {
    var partitions = shards.stream().map(RecordFactory::createPartition).toList();
    var stored = context.offsetStorageReader().offsets(partitions);
    Map<Integer, Map<String, Object>> offsets = new HashMap<>();
    for (int shard : shards) {
      Map<String, Object> offset = stored.get(RecordFactory.createPartition(shard));
      if (offset != null
          && ShardListMonitor.findEnd(requireNonNull(loop).getDirectory().config(), shard, offset)
              == null) {
        offsets.put(shard, offset);
      }
    }
    return offsets;
  }

  private static List<ShardOffset> parseOffsets(Map<Integer, Map<String, Object>> offsets) {
    return offsets.entrySet().stream()
        .map(entry -> ShardOffset.parse(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static ConnectException explainRefusal(StreamRefusedException refusal) {
    String remedy =
        refusal instanceof UnloggedChangeException
            ? "The connector's property for --accept-unlogged is accept.unlogged."
            : SNAPSHOT_REMEDY;
    return new ConnectException(refusal.getMessage() + ". " + remedy, refusal);
  }
}
