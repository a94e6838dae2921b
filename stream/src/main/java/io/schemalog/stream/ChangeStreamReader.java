package io.schemalog.stream;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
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
 * <p>One thread at a time may use a reader. An event loop receives in the background, up to {@link
 * ReaderOptions#bufferBytes}; beyond that the servers wait for {@link #poll}.
 */
public final class ChangeStreamReader implements AutoCloseable {
  /** A poll stops adding batches once it has this many encoded bytes. */
  private static final int MAX_POLL_BYTES = 256 << 10;

  /** Bounded by the shards' receive windows. */
  private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();

  private final ConsumedState consumed;
  private final ShardReaderGroup shardReaders;
  private @Nullable NettyEventLoop ownedLoop;
  private int unfinishedShardCount;
  private Delivery.@Nullable Failure failure;

  private ChangeStreamReader(EventLoop loop, Checkpoint start, ReaderOptions options) {
    consumed = new ConsumedState(start);
    unfinishedShardCount = start.shards().size();
    shardReaders =
        new ShardReaderGroup(
            loop, start, options.resolveSubscription(unfinishedShardCount), deliveries::add);
  }

  /**
   * Opens a reader with a thread of its own, without waiting for any server. {@code
   * clusterDirectory} needs only the cluster file, the stream secret and, with TLS, the authority's
   * certificate.
   *
   * @throws ForeignPositionException if the checkpoint is from another cluster
   */
  public static ChangeStreamReader open(Path clusterDirectory, ReaderOptions options)
      throws ForeignPositionException {
    ClusterDirectory directory = ClusterDirectory.open(clusterDirectory);
    Checkpoint start = options.resolveStart(directory.config());
    NettyEventLoop loop = NettyEventLoop.start(directory, Credential.STREAM, "stream-reader");
    ChangeStreamReader reader = new ChangeStreamReader(loop, start, options);
    loop.setFailureHandler(cause -> reader.deliveries.add(new Delivery.Failed(cause)));
    reader.ownedLoop = loop;
    reader.shardReaders.start();
    return reader;
  }

  /** Opens a reader on {@code loop}, which readers may share and which the caller closes. */
  public static ChangeStreamReader open(EventLoop loop, ClusterConfig config, ReaderOptions options)
      throws ForeignPositionException {
    ChangeStreamReader reader = new ChangeStreamReader(loop, options.resolveStart(config), options);
    reader.shardReaders.start();
    return reader;
  }

  /**
   * Returns the next events, always in whole transactions. The result is empty after {@code
   * timeout}, or sooner if only the checkpoint has advanced.
   *
   * @throws StreamRefusedException if a shard cannot continue. Its earlier events have all been
   *     returned, and every later call throws again.
   * @throws IllegalArgumentException if a start time is over a minute ahead of a primary's clock
   * @throws IllegalStateException if no server of a shard accepts the reader's credentials, or the
   *     event loop has failed
   */
  public List<ChangeEvent> poll(Duration timeout)
      throws StreamRefusedException, InterruptedException {
    List<ChangeEvent> events = new ArrayList<>();
    long polledBytes = 0;
    Delivery delivery =
        failure != null || isFinished()
            ? null
            : deliveries.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    while (delivery != null) {
      switch (delivery) {
        case Delivery.Events batch -> {
          consumed.consume(batch, events);
          batch.window().release(batch.cost());
          polledBytes += batch.cost();
        }
        case Delivery.StartTime start -> consumed.setStartTime(start.serverTime());
        case Delivery.Finished _ -> unfinishedShardCount--;
        case Delivery.Failure shardFailure -> failure = shardFailure;
      }
      delivery = failure == null && polledBytes < MAX_POLL_BYTES ? deliveries.poll() : null;
    }
    if (failure == null || !events.isEmpty()) {
      return events;
    }
    switch (failure) {
      case Delivery.Refused refused -> throw refused.exception();
      case Delivery.InvalidStart invalid -> throw invalid.exception();
      case Delivery.Failed failed ->
          throw new IllegalStateException(failed.cause().getMessage(), failed.cause());
    }
  }

  /**
   * Returns the checkpoint that covers exactly what {@link #poll} has returned. Store it only
   * after, or atomically with, the effects of those events. Costs O(shards).
   */
  public Checkpoint getCheckpoint() {
    return consumed.toCheckpoint();
  }

  /** Returns whether every shard has reached the end set by {@link ReaderOptions#untilNow}. */
  public boolean isFinished() {
    return unfinishedShardCount == 0;
  }

  @Override
  public void close() {
    CompletableFuture<Void> stopped = shardReaders.close();
    if (ownedLoop != null) {
      stopped.join();
      ownedLoop.close();
      ownedLoop = null;
    }
    failure = new Delivery.Failed(new IllegalStateException("the reader is closed"));
  }
}
