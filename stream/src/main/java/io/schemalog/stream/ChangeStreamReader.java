package io.schemalog.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.transport.ConfigTransfer;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads the committed changes of a cluster's shards. It moves between servers by itself, with no
 * gap and no repeat, and a shard that is down delays no other.
 *
 * {@snippet :
 * var options = new ReaderOptions("billing").resume(Checkpoint.readIfExists(file));
 * try (var reader = ChangeStreamReader.open(clusterDirectory, options)) {
 *   while (!reader.isFinished()) {
 *     process(reader.poll(Duration.ofSeconds(1)));
 *     reader.getCheckpoint().write(file);
 *   }
 * }
 * }
 *
 * <p>One thread at a time may use a reader. Event loops receive in the background, up to {@link
 * ReaderOptions#bufferBytes}; beyond that the servers wait for {@link #poll}.
 */
public final class ChangeStreamReader implements AutoCloseable {
  /** A poll stops adding batches once it has this many encoded bytes. */
  private static final int MAX_POLL_BYTES = 256 << 10;

  /** One event loop receives and decompresses as fast as the servers of this many shards send. */
  private static final int MIN_SHARDS_PER_LOOP = 4;

  private static final ExecutorService WORKERS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("stream-worker-", 0).factory());

  private final BlockingDeque<DeliveryQueue> readyQueues = new LinkedBlockingDeque<>();

  /** Guarded by itself during {@link #pollInParallel}. */
  final ConsumedState consumed;

  private final List<ShardReaderGroup> groups = new ArrayList<>();
  private final List<NettyEventLoop> ownedLoops = new ArrayList<>();
  private final Map<Integer, ShardReader> shardReaders = new TreeMap<>();
  private final Set<DeliveryQueue> finishedQueues = ConcurrentHashMap.newKeySet();

  /** Gives the cluster's configuration, which a handshake can update. */
  private final Supplier<ClusterConfig> configSource;

  private final boolean selectsShards;
  private ClusterConfig followedConfig;
  private final ProgressEstimator estimator = new ProgressEstimator();
  private final List<String> incompleteMessages = new ArrayList<>();
  private final AtomicInteger unfinishedShardCount = new AtomicInteger();
  private volatile Delivery.@Nullable Failure failure;

  private ChangeStreamReader(
      List<? extends EventLoop> loops,
      ClusterConfig config,
      Checkpoint start,
      ReaderOptions options) {
    ReaderOptions.Subscription subscription = options.resolveSubscription(start);
    consumed = new ConsumedState(start, subscription.coverage());
    followedConfig = config;
    selectsShards = options.selectsShards();
    configSource =
        loops.getFirst() instanceof NettyEventLoop loop && options.checksResume()
            ? loop.getDirectory()::config
            : () -> config;
    EventDecoder decoder = new EventDecoder(subscription.filter());
    loops.forEach(loop -> groups.add(new ShardReaderGroup(loop, subscription, decoder, groups)));
    start.shards().forEach(this::addShard);
  }

  private void addShard(int shard, StartPoint start) {
    unfinishedShardCount.incrementAndGet();
    ShardReaderGroup group = groups.get(shardReaders.size() % groups.size());
    shardReaders.put(shard, group.addShard(shard, start, new DeliveryQueue(readyQueues)));
  }

  /**
   * Opens a reader with threads of its own. It waits for no server, except for up to 2 s to learn
   * the current shards of a cluster that follows MySQL. {@code clusterDirectory} needs only the
   * cluster file, the stream or admin secret and, with TLS, the authority's certificate.
   *
   * @throws ForeignPositionException if the checkpoint is from another cluster
   * @throws IllegalArgumentException if it does not cover the selected shards or tables
   */
  public static ChangeStreamReader open(Path clusterDirectory, ReaderOptions options)
      throws ForeignPositionException {
    ClusterDirectory directory = ClusterDirectory.open(clusterDirectory);
    Credential credential =
        Stream.of(Credential.STREAM, Credential.ADMIN)
            .filter(held -> Files.exists(ClusterDirectory.getSecretFile(clusterDirectory, held)))
            .findFirst()
            .orElse(Credential.STREAM);
    if (directory.config().findMysql() != null) {
      try (NettyEventLoop loop = NettyEventLoop.start(directory, credential, "stream-reader")) {
        ConfigTransfer.updateDirectory(loop);
      }
    }
    ClusterConfig config = directory.config();
    Checkpoint start = options.resolveStart(config);
    int loopCount =
        Math.min(
            Math.ceilDiv(start.shards().size(), MIN_SHARDS_PER_LOOP),
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    List<NettyEventLoop> loops = new ArrayList<>();
    while (loops.size() < loopCount) {
      loops.add(NettyEventLoop.start(directory, credential, "stream-reader"));
    }
    ChangeStreamReader reader = new ChangeStreamReader(loops, config, start, options);
    DeliveryQueue failures = new DeliveryQueue(reader.readyQueues);
    loops.forEach(
        loop -> loop.setFailureHandler(cause -> failures.add(new Delivery.Failed(cause))));
    reader.ownedLoops.addAll(loops);
    reader.groups.forEach(ShardReaderGroup::start);
    return reader;
  }

  /** Opens a reader on {@code loop}, which readers may share and which the caller closes. */
  public static ChangeStreamReader open(EventLoop loop, ClusterConfig config, ReaderOptions options)
      throws ForeignPositionException {
    ChangeStreamReader reader =
        new ChangeStreamReader(List.of(loop), config, options.resolveStart(config), options);
    reader.groups.forEach(ShardReaderGroup::start);
    return reader;
  }

  /**
   * Returns the next events, in whole transactions except for MySQL's above 1 MiB. The result is
   * empty after {@code timeout}, or sooner if only the checkpoint has advanced.
   *
   * @throws StreamRefusedException if a shard cannot continue. Its earlier events have all been
   *     returned, and every later call throws again.
   * @throws IllegalArgumentException if a start time is over a minute ahead of a primary's clock,
   *     or a checkpoint of release 0.4.1 or earlier does not cover the selected tables
   * @throws IllegalStateException if no server of a shard accepts the reader's credentials, another
   *     reader has {@linkplain ReaderOptions#resume fenced} it, or the event loop has failed. Also
   *     after the last event {@linkplain ReaderOptions#untilNow until now}, if a shard's log may
   *     lack some of MySQL's.
   */
  public List<ChangeEvent> poll(Duration timeout)
      throws StreamRefusedException, InterruptedException {
    List<ChangeEvent> events = new ArrayList<>();
    long polledBytes = 0;
    DeliveryQueue queue = awaitReadyQueue(timeout);
    while (queue != null) {
      polledBytes += handleDelivery(queue, batch -> consumed.consume(batch, events::add));
      queue = failure == null && polledBytes < MAX_POLL_BYTES ? readyQueues.poll() : null;
    }
    if (events.isEmpty()) {
      throwIfFailed();
    }
    return events;
  }

  /**
   * Like {@link #poll}, but decodes the events and passes them to {@code handler} on up to {@code
   * threadCount} threads. Batches of one shard are handled one at a time, in order. It returns once
   * no call of {@code handler} is running, and starts none after about 100 ms.
   *
   * @return the changes that have passed with these events, which {@code handler} does not receive
   * @throws IllegalStateException also with what {@code handler} has thrown as its cause. The
   *     checkpoint then covers the batches that were handled, and the reader cannot continue.
   */
  public List<ChangeEvent.ChangePassed> pollInParallel(
      Duration timeout, int threadCount, Consumer<EventBatch> handler)
      throws StreamRefusedException, InterruptedException {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive: " + threadCount);
    }
    List<ChangeEvent.ChangePassed> signals = new ArrayList<>();
    Consumer<EventBatch> consumer =
        handler.andThen(batch -> {
          synchronized (consumed) {
            consumed.consume(
                batch,
                event -> {
                  if (event instanceof ChangeEvent.ChangePassed signal) {
                    signals.add(signal);
                  }
                });
          }
        });
    DeliveryQueue first = awaitReadyQueue(timeout);
    if (first != null) {
      new ParallelDrain(
              readyQueues,
              WORKERS,
              threadCount,
              queue -> {
                handleDelivery(queue, consumer);
                return failure == null;
              })
          .run(first);
    }
    if (signals.isEmpty() || failure instanceof Delivery.Failed) {
      throwIfFailed();
    }
    return signals;
  }

  /**
   * Returns the checkpoint that covers exactly what has been polled. Store it only after, or
   * atomically with, the effects of those events. Costs O(shards).
   */
  public Checkpoint getCheckpoint() {
    return consumed.toCheckpoint();
  }

  /** Returns how far the reader is behind. Costs O(shards). */
  public CatchUpProgress getProgress() {
    return estimator.estimate(
        shardReaders.values().stream().map(ShardReader::getProgress).toList());
  }

  /** Returns whether every shard has reached the end set by {@link ReaderOptions#untilNow}. */
  public boolean isFinished() {
    // A server's handshake precedes its end, so no shard that it knows of can be missed.
    followShardList();
    return unfinishedShardCount.get() == 0;
  }

  /** Starts the shards that the cluster has added, and ends those that it has retired. */
  private void followShardList() {
    ClusterConfig config = configSource.get();
    ConfigRevision.ShardHistory history = config.revision().shards();
    ConfigRevision.ShardHistory previous = followedConfig.revision().shards();
    if (failure != null || config.equals(followedConfig) || history.equals(previous)) {
      followedConfig = config;
      return;
    }
    try {
      consumed.followShardList(config, selectsShards);
    } catch (ForeignPositionException e) {
      unfinishedShardCount.incrementAndGet();
      failure = new Delivery.Refused(e);
      return;
    }
    Map<Integer, StartPoint> starts = consumed.toCheckpoint().shards();
    for (int shard : List.copyOf(shardReaders.keySet())) {
      // The number of a retired shard may have been given to another already.
      if (!starts.containsKey(shard)
          || (!selectsShards
              && starts.get(shard) instanceof StartPoint.Snapshot
              && !Objects.equals(
                  history.addedVersions().get(shard), previous.addedVersions().get(shard)))) {
        ShardReader retired = requireNonNull(shardReaders.remove(shard));
        retired.retire();
        unfinishedShardCount.addAndGet(finishedQueues.contains(retired.deliveries) ? 0 : -1);
      }
    }
    starts.forEach((shard, start) -> {
      if (!shardReaders.containsKey(shard)) {
        addShard(shard, start);
      }
    });
    if (config.getJoinedShardCount() != followedConfig.getJoinedShardCount()) {
      LoggerFactory.getLogger(ChangeStreamReader.class)
          .warn(
              "the cluster now has {} shards, of which this reader reads {}",
              config.getJoinedShardCount(),
              ShardRanges.format(List.copyOf(starts.keySet())));
    }
    followedConfig = config;
  }

  @Override
  public void close() {
    List<CompletableFuture<Void>> stops = groups.stream().map(ShardReaderGroup::close).toList();
    if (!ownedLoops.isEmpty()) {
      stops.forEach(CompletableFuture::join);
      ownedLoops.forEach(NettyEventLoop::close);
      ownedLoops.clear();
    }
    failure = new Delivery.Failed(new IllegalStateException("the reader is closed"));
  }

  private @Nullable DeliveryQueue awaitReadyQueue(Duration timeout) throws InterruptedException {
    return isFinished() || failure != null
        ? null
        : readyQueues.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Handles the next delivery of the claimed {@code queue}, and returns its encoded size. */
  private int handleDelivery(DeliveryQueue queue, Consumer<EventBatch> consumer) {
    int cost = 0;
    try {
      Delivery delivery = queue.remove();
      switch (delivery) {
        case Delivery _ when queue.isDiscarded() -> {}
        case Delivery.Events events -> {
          EventBatch batch = events.decoder().get();
          consumer.accept(batch);
          if (batch.next() instanceof StartPoint.After after) {
            events.window().progress.setPolledIndex(after.position().index());
          }
          cost = events.cost();
          events.window().release(cost);
        }
        case Delivery.StartTime start -> {
          synchronized (consumed) {
            consumed.setStartTime(start.serverTime());
          }
        }
        case Delivery.Finished _ -> {
          finishedQueues.add(queue);
          endShard(null);
        }
        case Delivery.Incomplete(String message) -> endShard(message);
        case Delivery.Failure shardFailure -> failure = shardFailure;
      }
      queue.release();
    } catch (Throwable e) {
      // The queue stays claimed, so that no later batch of its shard is handled.
      failure = new Delivery.Failed(e);
    }
    return cost;
  }

  /** An incomplete shard stays unfinished, and does not keep the others from their ends. */
  private void endShard(@Nullable String incompleteMessage) {
    synchronized (incompleteMessages) {
      if (incompleteMessage == null) {
        unfinishedShardCount.decrementAndGet();
      } else {
        incompleteMessages.add(incompleteMessage);
      }
      if (!incompleteMessages.isEmpty()
          && incompleteMessages.size() == unfinishedShardCount.get()) {
        failure =
            new Delivery.Failed(new IllegalStateException(String.join("\n", incompleteMessages)));
      }
    }
  }

  private void throwIfFailed() throws StreamRefusedException {
    switch (failure) {
      case null -> {}
      case Delivery.Refused refused -> throw refused.exception();
      case Delivery.InvalidStart invalid -> throw invalid.exception();
      case Delivery.Failed failed ->
          throw new IllegalStateException(failed.cause().getMessage(), failed.cause());
    }
  }
}
