package io.schemalog.stream;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final List<PollProgress> shardProgress = new ArrayList<>();
  private final ProgressEstimator estimator = new ProgressEstimator();
  private final List<String> incompleteMessages = new ArrayList<>();
  private final AtomicInteger unfinishedShardCount = new AtomicInteger();
  private volatile Delivery.@Nullable Failure failure;

  private ChangeStreamReader(
      List<? extends EventLoop> loops, Checkpoint start, ReaderOptions options) {
    ReaderOptions.Subscription subscription = options.resolveSubscription(start);
    consumed = new ConsumedState(start, subscription.coverage());
    EventDecoder decoder = new EventDecoder(subscription.filter());
    loops.forEach(loop -> groups.add(new ShardReaderGroup(loop, subscription, decoder, groups)));
    start
        .shards()
        .forEach((shard, from) -> {
          ShardReaderGroup group =
              groups.get(unfinishedShardCount.getAndIncrement() % groups.size());
          shardProgress.add(group.addShard(shard, from, new DeliveryQueue(readyQueues)));
        });
  }

  /**
   * Opens a reader with threads of its own, without waiting for any server. {@code
   * clusterDirectory} needs only the cluster file, the stream or admin secret and, with TLS, the
   * authority's certificate.
   *
   * @throws ForeignPositionException if the checkpoint is from another cluster
   * @throws IllegalArgumentException if it does not cover the selected shards or tables
   */
  public static ChangeStreamReader open(Path clusterDirectory, ReaderOptions options)
      throws ForeignPositionException {
    ClusterDirectory directory = ClusterDirectory.open(clusterDirectory);
    Checkpoint start = options.resolveStart(directory.config());
    int loopCount =
        Math.min(
            Math.ceilDiv(start.shards().size(), MIN_SHARDS_PER_LOOP),
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    Credential credential =
        Stream.of(Credential.STREAM, Credential.ADMIN)
            .filter(held -> Files.exists(ClusterDirectory.getSecretFile(clusterDirectory, held)))
            .findFirst()
            .orElse(Credential.STREAM);
    List<NettyEventLoop> loops = new ArrayList<>();
    while (loops.size() < loopCount) {
      loops.add(NettyEventLoop.start(directory, credential, "stream-reader"));
    }
    ChangeStreamReader reader = new ChangeStreamReader(loops, start, options);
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
        new ChangeStreamReader(List.of(loop), options.resolveStart(config), options);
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
    return estimator.estimate(shardProgress);
  }

  /** Returns whether every shard has reached the end set by {@link ReaderOptions#untilNow}. */
  public boolean isFinished() {
    return unfinishedShardCount.get() == 0;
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
    return failure != null || isFinished()
        ? null
        : readyQueues.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Handles the next delivery of the claimed {@code queue}, and returns its encoded size. */
  private int handleDelivery(DeliveryQueue queue, Consumer<EventBatch> consumer) {
    int cost = 0;
    try {
      switch (queue.remove()) {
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
        case Delivery.Finished _ -> endShard(null);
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
