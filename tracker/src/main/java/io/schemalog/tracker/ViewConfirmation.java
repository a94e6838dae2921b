package io.schemalog.tracker;

import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.tracker.TrackerMessage.Confirmed;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Proves, every few seconds, that a shard's view is recent. Heartbeats cannot: they still arrive
 * when the subscriber's own messages are lost, and they may be delayed or come from a deposed
 * leader. A view that includes the schema index of a linearizable read has every change that was
 * saved before that read was sent. Owned by the subscriber's event loop.
 */
final class ViewConfirmation {
  /** Leaves 6 s of {@link ClusterView#MAX_STALENESS} for a slow or lost confirmation. */
  private static final int INTERVAL_TICKS = 8;

  private static final long NO_INDEX = Long.MAX_VALUE;

  private final int shard;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final Supplier<CompletableFuture<Confirmed>> requester;
  private final LongConsumer indexListener;
  private int tickCount;
  private boolean inFlight;

  /** The confirmed index that the view has yet to reach, and when it was requested. */
  private long awaitedIndex = NO_INDEX;

  private long requestedNanos;

  /** {@code indexListener} receives each confirmed schema index. */
  ViewConfirmation(
      int shard,
      EventLoop loop,
      ClusterView cluster,
      Supplier<CompletableFuture<Confirmed>> requester,
      LongConsumer indexListener) {
    this.shard = shard;
    this.loop = loop;
    this.cluster = cluster;
    this.requester = requester;
    this.indexListener = indexListener;
    // Spreads the shards' requests over the interval.
    this.tickCount = shard % INTERVAL_TICKS;
  }

  /** Requests a confirmation, and repeats the request until one arrives. */
  void request() {
    inFlight = true;
    long nowNanos = loop.nanoTime();
    requester
        .get()
        .whenComplete((reply, failure) -> {
          inFlight = false;
          if (failure != null) {
            tickCount = INTERVAL_TICKS;
            return;
          }
          awaitedIndex = reply.schemaIndex();
          requestedNanos = nowNanos;
          indexListener.accept(awaitedIndex);
          onView();
        });
  }

  void onTick() {
    if (++tickCount >= INTERVAL_TICKS && !inFlight) {
      tickCount = 0;
      request();
    }
  }

  void onView() {
    ShardView view = cluster.getShardView(shard);
    if (view != null && view.schemaIndex() >= awaitedIndex) {
      awaitedIndex = NO_INDEX;
      cluster.setCompleteAt(shard, requestedNanos);
    }
  }
}
