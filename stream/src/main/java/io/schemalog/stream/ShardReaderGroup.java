package io.schemalog.stream;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The event loop's half of a reader: its shards and their common timer. */
final class ShardReaderGroup {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(ShardReader.TICK_MILLIS);

  private final EventLoop loop;
  private final List<ShardReader> readers = new ArrayList<>();
  private volatile boolean closed;

  ShardReaderGroup(
      EventLoop loop,
      Checkpoint start,
      ReaderOptions.Subscription options,
      Consumer<Delivery> sink) {
    this.loop = loop;
    EventDecoder decoder = new EventDecoder();
    start
        .shards()
        .forEach((shard, from) ->
            readers.add(new ShardReader(loop, shard, from, options, decoder, sink)));
  }

  /** May be called from any thread. */
  void start() {
    loop.execute(() -> {
      readers.forEach(ShardReader::connect);
      tick();
    });
  }

  /** May be called from any thread. The result completes once no shard will connect again. */
  CompletableFuture<Void> close() {
    closed = true;
    return CompletableFuture.runAsync(() -> readers.forEach(ShardReader::stop), loop);
  }

  private void tick() {
    if (!closed) {
      readers.forEach(ShardReader::onTick);
      loop.schedule(TICK_INTERVAL, this::tick);
    }
  }
}
