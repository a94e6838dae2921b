package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read outside a transaction. It has no effect, so a cheap one may be sent best-effort and more
 * than once: a copy takes another path after the hedge delay, and another uses the connection after
 * the loss timeout. Every copy leaves after the read arrived, so any response to one is valid.
 */
abstract class ReadCall extends PlannedCall {
  private static final long MIN_LOSS_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_LOSS_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();
  private static final int HEDGE_DELAYS_PER_LOSS_TIMEOUT = 4;

  private @Nullable Lookup lookup;

  ReadCall(ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
  }

  /** Returns the server that takes the hedge of a lookup on {@code carrier}, if there is one. */
  abstract @Nullable ServerLink chooseHedgeCarrier(ServerLink carrier, ServerLink executor);

  /** Returns whether the current plan is cheap and small enough to be sent more than once. */
  final boolean isLookup() {
    return getPlan().isPointLookup() && canSendBestEffort();
  }

  /** A locking read waits for locks on the primary, so it is sent once, on the connection. */
  final boolean canSendBestEffort() {
    return !getPlan().isLocking() && fitsInDatagram();
  }

  /** Sends the current plan to {@code replica}, as a datagram if its link admits one. */
  final void sendReplicaLookup(ServerLink replica) {
    boolean bestEffort = replica.usesDatagrams() && replica.tryAcquireWindow();
    new Lookup(replica, replica, ReadMode.REPLICA, shard.getHedges(), bestEffort).start();
  }

  /** Sends the current plan to {@code primary} through {@code witness}, if its link admits that. */
  final boolean trySendRelayedLookup(ServerLink witness, ServerLink primary) {
    if (!witness.isWritable() || !witness.tryAcquireWindow()) {
      return false;
    }
    witness.prepareDatagrams();
    primary.prepareDatagrams();
    new Lookup(witness, primary, ReadMode.READ_INDEX, shard.getRelayHedges(), true).start();
    return true;
  }

  @Override
  final void onAttemptEnded(boolean answered) {
    if (lookup != null) {
      lookup.end(answered);
      lookup = null;
    }
  }

  @Override
  void review() {
    super.review();
    if (lookup != null) {
      lookup.repeatIfLost();
    }
  }

  /**
   * One attempt, which {@code carrier} receives and {@code executor} answers. As a receiver, it
   * awaits the attempt's hedge, of which only rows count.
   */
  private final class Lookup implements Runnable, ServerLink.Receiver {
    private final ServerLink carrier;
    private final ServerLink executor;
    private final ReadMode mode;
    private final HedgeScheduler hedges;
    private final long sentNanos = shard.getContext().loop().nanoTime();
    private boolean holdsWindow;
    private @Nullable ServerLink hedgeExecutor;
    private long hedgeCorrelationId;

    Lookup(
        ServerLink carrier,
        ServerLink executor,
        ReadMode mode,
        HedgeScheduler hedges,
        boolean bestEffort) {
      this.carrier = carrier;
      this.executor = executor;
      this.mode = mode;
      this.hedges = hedges;
      this.holdsWindow = bestEffort;
    }

    void start() {
      long correlationId = beginAttempt(executor);
      lookup = this;
      if (holdsWindow) {
        sendBestEffort(carrier, executor, correlationId);
      } else {
        executor.send(createRead(correlationId, mode));
      }
      hedges.addRequest(executor, correlationId, this);
    }

    /** Sends the hedge. */
    @Override
    public void run() {
      ServerLink other = chooseHedgeCarrier(carrier, executor);
      if (other != null && other.isWritable()) {
        shard.getContext().metrics().countRetry(RoutingMetrics.Retry.REPLICA_SLOW);
        hedgeExecutor = carrier.equals(executor) ? other : executor;
        hedgeCorrelationId = hedgeExecutor.addReceiver(this);
        other.prepareDatagrams();
        sendBestEffort(other, hedgeExecutor, hedgeCorrelationId);
      }
    }

    void repeatIfLost() {
      long timeoutNanos =
          Math.clamp(
              HEDGE_DELAYS_PER_LOSS_TIMEOUT * hedges.getDelayNanos(),
              MIN_LOSS_TIMEOUT_NANOS,
              MAX_LOSS_TIMEOUT_NANOS);
      if (holdsWindow
          && shard.getContext().loop().nanoTime() - sentNanos >= timeoutNanos
          && executor.isWritable()) {
        shard.getContext().metrics().countRetry(RoutingMetrics.Retry.DATAGRAM_LOST);
        releaseWindow(false);
        carrier.backOff();
        executor.probeDatagrams();
        executor.send(createRead(getCorrelationId(), mode));
      }
    }

    void end(boolean answered) {
      releaseWindow(answered);
      if (hedgeExecutor != null) {
        hedgeExecutor.removeReceiver(hedgeCorrelationId);
      }
    }

    @Override
    public @Nullable SqlException reserveResponse(int byteCount) {
      return ReadCall.this.reserveResponse(byteCount);
    }

    @Override
    public void onResponse(ServerLink source, QueryResponse response) {
      if (response instanceof QueryResponse.Rows rows) {
        shard.getReplicas().markSlow(carrier);
        finishWithRows(rows);
      }
    }

    @Override
    public void onConnectionLost() {}

    private void sendBestEffort(ServerLink first, ServerLink last, long correlationId) {
      QueryRequest.Execute read = createRead(correlationId, mode);
      first.sendDatagram(
          first.equals(last)
              ? read
              : new QueryRequest.Relay(shard.getSessionId(), last.getNode().member(), read));
    }

    private void releaseWindow(boolean answered) {
      if (holdsWindow) {
        holdsWindow = false;
        carrier.releaseWindow(answered);
      }
    }
  }
}
