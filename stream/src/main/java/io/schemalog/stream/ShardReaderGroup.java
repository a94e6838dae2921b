package io.schemalog.stream;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One event loop's part of a reader: its shards, what they share, and their common timer.
 *
 * <p>While shards of any group are still connecting, each may send one batch only. Otherwise the
 * backlog of the first shards competes with the handshakes of the last.
 */
final class ShardReaderGroup {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(ShardReader.TICK_MILLIS);

  /** Live batches of many shards share a wake-up in this interval; see journal/growth.md. */
  private static final Duration LIVE_POLL_INTERVAL = Duration.ofMillis(10);

  private static final long POLLS_PER_TICK = TICK_INTERVAL.dividedBy(LIVE_POLL_INTERVAL);

  /** A shard that sends more is catching up, which each wait would slow down. */
  private static final int MAX_LIVE_MESSAGES_PER_SHARD_AND_TICK = 4;

  final EventLoop loop;
  final ReaderOptions.Subscription options;
  final EventDecoder decoder;

  private final List<ShardReader> readers = new ArrayList<>();
  private final Set<Integer> connectedShards = ConcurrentHashMap.newKeySet();

  /** All groups of the reader, including this one. */
  private final List<ShardReaderGroup> groups;

  private int connectedCountAtLastTick;
  private int messageCount;
  private boolean connecting = true;
  private volatile boolean isStarted;
  private volatile boolean closed;

  ShardReaderGroup(
      EventLoop loop,
      ReaderOptions.Subscription options,
      EventDecoder decoder,
      List<ShardReaderGroup> groups) {
    this.groups = groups;
    this.loop = loop;
    this.options = options;
    this.decoder = decoder;
  }

  /** May be called from any thread. The shard connects once the group has started. */
  ShardReader addShard(int shard, StartPoint start, DeliveryQueue deliveries) {
    ShardReader reader = new ShardReader(this, shard, start, deliveries);
    if (isStarted) {
      loop.execute(() -> {
        readers.add(reader);
        reader.connect();
      });
    } else {
      readers.add(reader);
    }
    return reader;
  }

  /** May be called from any thread. */
  void start() {
    isStarted = true;
    loop.execute(() -> {
      readers.forEach(ShardReader::connect);
      loop.schedule(TICK_INTERVAL, this::tick);
    });
  }

  /** May be called from any thread. The result completes once no shard will connect again. */
  CompletableFuture<Void> close() {
    closed = true;
    return CompletableFuture.runAsync(() -> readers.forEach(ShardReader::stop), loop);
  }

  long getCreditLimit(ReceiveWindow window) {
    return connecting ? Math.min(1, window.getCreditLimit()) : window.getCreditLimit();
  }

  void recordMessage() {
    messageCount++;
  }

  void onSubscribed(int shard) {
    if (connecting
        && connectedShards.add(shard)
        && groups.stream()
            .allMatch(group -> group.connectedShards.size() == group.readers.size())) {
      groups.forEach(group -> group.loop.execute(group::finishConnecting));
    }
  }

  private void tick() {
    boolean pacesPolls =
        !closed
            && !connecting
            && messageCount >= POLLS_PER_TICK
            && messageCount <= MAX_LIVE_MESSAGES_PER_SHARD_AND_TICK * readers.size();
    loop.setPollIntervalNanos(pacesPolls ? LIVE_POLL_INTERVAL.toNanos() : 0);
    messageCount = 0;
    if (closed) {
      return;
    }
    // A shard that is down must not hold back the others.
    int connectedCount = groups.stream().mapToInt(group -> group.connectedShards.size()).sum();
    if (connecting && connectedCount > 0 && connectedCount == connectedCountAtLastTick) {
      finishConnecting();
    }
    connectedCountAtLastTick = connectedCount;
    readers.forEach(ShardReader::onTick);
    loop.schedule(TICK_INTERVAL, this::tick);
  }

  private void finishConnecting() {
    connecting = false;
    readers.forEach(ShardReader::sendCredit);
  }
}
