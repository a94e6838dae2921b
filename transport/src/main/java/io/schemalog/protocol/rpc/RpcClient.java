package io.schemalog.protocol.rpc;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Calls nodes over one lazily opened connection each. Thread-safe; futures complete on the loop.
 */
public final class RpcClient<Q, R> {
  /** With more, a call's timeout would be spent waiting for the other calls' TLS handshakes. */
  private static final int MAX_CONCURRENT_CALLS = 64;

  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  private final EventLoop loop;
  private final RpcProtocol<Q, R> protocol;
  private final Map<NodeName, Peer> peers = new HashMap<>();
  private long nextCallId;

  public RpcClient(EventLoop loop, RpcProtocol<Q, R> protocol) {
    this.loop = loop;
    this.protocol = protocol;
  }

  /**
   * Sends {@code request} once. The future fails with a {@link HandshakeException}, or with an
   * {@link IOException} if the connection closes or {@code timeout} passes; the request may then
   * still take effect. The timeout starts again while a large response keeps arriving.
   */
  public CompletableFuture<R> call(NodeName node, Q request, Duration timeout) {
    return call(node, request, timeout, 1);
  }

  /** Divides {@code timeout} into {@code tickCount} timers, each set when the last has run. */
  private CompletableFuture<R> call(NodeName node, Q request, Duration timeout, long tickCount) {
    CompletableFuture<R> response = new CompletableFuture<>();
    byte[] body = protocol.requestCodec().toBytes(request);
    loop.execute(() -> {
      try {
        getPeer(node).send(body, timeout, tickCount, response);
      } catch (IllegalArgumentException e) {
        response.completeExceptionally(e);
      }
    });
    return response;
  }

  /**
   * Calls all {@code nodes} concurrently and blocks; those that do not answer are absent from the
   * result. Time in which this process gets no CPU does not count toward {@code timeout}.
   */
  public Map<NodeName, R> callAll(Collection<NodeName> nodes, Q request, Duration timeout) {
    Map<NodeName, CompletableFuture<R>> calls = new HashMap<>();
    Semaphore slots = new Semaphore(MAX_CONCURRENT_CALLS);
    for (NodeName node : nodes) {
      slots.acquireUninterruptibly();
      CompletableFuture<R> call =
          call(node, request, timeout, Math.max(1, timeout.dividedBy(TICK_INTERVAL)));
      call.whenComplete((_, _) -> slots.release());
      calls.put(node, call);
    }
    Map<NodeName, R> responses = new HashMap<>();
    calls.forEach((node, call) -> {
      try {
        responses.put(node, Futures.await(call));
      } catch (UncheckedIOException _) {
        // The node is down or paused, which its absence reports.
      }
    });
    return responses;
  }

  /** Connects if necessary, and completes after the handshake. Fails as a call does. */
  public CompletableFuture<Void> connect(NodeName node, Duration timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> {
      try {
        getPeer(node).awaitHandshake(timeout, result);
      } catch (IllegalArgumentException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /** A connection to a former address may stay silent for as long as any call waits on it. */
  private Peer getPeer(NodeName node) {
    Peer peer = peers.get(node);
    if (peer != null && peer.connection.hasOutdatedRoute()) {
      peers.remove(node);
      peer.closeIfUnused();
    }
    return peers.computeIfAbsent(node, Peer::new);
  }

  private final class Peer implements ConnectionHandler<RpcFrame> {
    private final NodeName node;
    private final Connection<RpcFrame> connection;
    private final Map<Long, Call> calls = new HashMap<>();
    private final CompletableFuture<Void> handshake = new CompletableFuture<>();

    /** When bytes of an unfinished response last arrived, or null between responses. */
    private @Nullable Long progressNanos;

    Peer(NodeName node) {
      this.node = node;
      this.connection = loop.connect(node, protocol.getFrameProtocol(), this);
    }

    void send(byte[] body, Duration timeout, long tickCount, CompletableFuture<R> response) {
      long callId = nextCallId++;
      connection.send(new RpcFrame(callId, body));
      Call call = new Call(callId, timeout, tickCount, response);
      calls.put(callId, call);
      call.scheduleTick();
    }

    void awaitHandshake(Duration timeout, CompletableFuture<Void> result) {
      EventLoop.Timer timer = loop.schedule(timeout, () -> failAfterTimeout(timeout, result));
      handshake.whenComplete((_, failure) -> {
        timer.cancel();
        var _ = failure == null ? result.complete(null) : result.completeExceptionally(failure);
      });
    }

    void closeIfUnused() {
      if (calls.isEmpty() && !equals(peers.get(node))) {
        connection.close();
      }
    }

    private void failAfterTimeout(Duration timeout, CompletableFuture<?> result) {
      if (calls.isEmpty()) {
        // The node may have moved or vanished, so the next call connects again.
        peers.remove(node, this);
        connection.close();
      }
      result.completeExceptionally(
          new IOException(node + " did not answer within " + Durations.format(timeout)));
    }

    @Override
    public void onOpen(Connection<RpcFrame> opened) {
      handshake.complete(null);
    }

    @Override
    public boolean admitLargeMessage(int length, ByteReader prefix) {
      progressNanos = loop.nanoTime();
      return true;
    }

    @Override
    public void onMessage(Connection<RpcFrame> unused, RpcFrame frame) {
      R response = protocol.responseCodec().fromBytes(frame.body());
      progressNanos = null;
      Call call = calls.remove(frame.callId());
      if (call != null) {
        call.cancelTimer();
        call.response.complete(response);
      }
      closeIfUnused();
    }

    @Override
    public void onClose(Connection<RpcFrame> unused, @Nullable Throwable cause) {
      peers.remove(node, this);
      Throwable failure =
          cause instanceof HandshakeException
              ? cause
              : new IOException(
                  node
                      + " is unreachable: "
                      + (cause == null ? "connection closed" : cause.getMessage()),
                  cause);
      handshake.completeExceptionally(failure);
      for (Call call : List.copyOf(calls.values())) {
        call.cancelTimer();
        call.response.completeExceptionally(failure);
      }
      calls.clear();
    }

    private final class Call {
      private final long id;
      private final Duration timeout;
      private final long tickCount;
      private final CompletableFuture<R> response;
      private long elapsedTickCount;
      private EventLoop.@Nullable Timer timer;

      Call(long id, Duration timeout, long tickCount, CompletableFuture<R> response) {
        this.id = id;
        this.timeout = timeout;
        this.tickCount = tickCount;
        this.response = response;
      }

      void scheduleTick() {
        timer = loop.schedule(timeout.dividedBy(tickCount), this::onTick);
      }

      void cancelTimer() {
        requireNonNull(timer).cancel();
      }

      private void onTick() {
        boolean receiving =
            progressNanos != null && loop.nanoTime() - progressNanos < timeout.toNanos();
        if (++elapsedTickCount < tickCount || receiving) {
          scheduleTick();
        } else {
          calls.remove(id);
          failAfterTimeout(timeout, response);
        }
      }
    }
  }
}
