package io.schemalog.tracker;

import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Event loops and ordered connections in simulated time. Every message is encoded and decoded. */
final class SimulatedTransport {
  /** Simulated time. */
  interface Timeline {
    long nowMillis();

    void schedule(long delayMillis, Runnable task);
  }

  /** Decides what arrives in place of a message: nothing, the message, or several messages. */
  interface Interceptor {
    List<TrackerMessage> intercept(String sender, String recipient, TrackerMessage message);
  }

  static final Interceptor RELIABLE = (_, _, message) -> List.of(message);

  private record Listener(Loop loop, Supplier<ConnectionHandler<TrackerMessage>> handlers) {}

  private final Timeline timeline;
  private final LongSupplier latencyMillis;
  private final Map<NodeName, Listener> listeners = new HashMap<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private Interceptor interceptor = RELIABLE;

  SimulatedTransport(Timeline timeline, LongSupplier latencyMillis) {
    this.timeline = timeline;
    this.latencyMillis = latencyMillis;
  }

  void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Closes every connection of a loop that has stopped, as the operating system would. */
  void closeConnections(EventLoop loop) {
    List.copyOf(endpoints).stream()
        .filter(endpoint -> endpoint.loop.equals(loop))
        .forEach(Endpoint::close);
  }

  /** A loop whose tasks run on {@code executor}, which may delay or drop them. */
  final class Loop implements EventLoop {
    private final String name;
    private final Executor executor;

    Loop(String name, Executor executor) {
      this.name = name;
      this.executor = executor;
    }

    void listen(NodeName node, Supplier<ConnectionHandler<TrackerMessage>> handlers) {
      listeners.put(node, new Listener(this, handlers));
    }

    /** Stops listening and closes all connections. */
    void crash() {
      listeners.values().removeIf(listener -> listener.loop().equals(this));
      closeConnections(this);
    }

    @Override
    public void execute(Runnable task) {
      executor.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      AtomicBoolean cancelled = new AtomicBoolean();
      timeline.schedule(
          delay.toMillis(),
          () ->
              execute(() -> {
                if (!cancelled.get()) {
                  task.run();
                }
              }));
      return () -> cancelled.set(true);
    }

    @Override
    public long nanoTime() {
      return TimeUnit.MILLISECONDS.toNanos(timeline.nowMillis());
    }

    @Override
    @SuppressWarnings("unchecked") // The tracker uses one protocol.
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      Endpoint client = new Endpoint(this, (ConnectionHandler<TrackerMessage>) handler);
      Listener listener = listeners.get(node);
      if (listener == null) {
        client.close();
      } else {
        Endpoint server = new Endpoint(listener.loop(), listener.handlers().get());
        client.peer = server;
        server.peer = client;
        server.deliver(() -> server.handler.onOpen(server));
        client.deliver(() -> client.handler.onOpen(client));
      }
      return (Connection<M>) client;
    }
  }

  private final class Endpoint implements Connection<TrackerMessage> {
    private final Loop loop;
    private final ConnectionHandler<TrackerMessage> handler;
    private Endpoint peer;
    private long lastArrivalMillis;
    private boolean closed;

    Endpoint(Loop loop, ConnectionHandler<TrackerMessage> handler) {
      this.loop = loop;
      this.handler = handler;
      endpoints.add(this);
    }

    @Override
    public void send(TrackerMessage message) {
      if (closed) {
        return;
      }
      Codec<TrackerMessage> codec = TrackerMessage.PROTOCOL.codec();
      for (TrackerMessage arriving : interceptor.intercept(loop.name, getPeerName(), message)) {
        byte[] bytes = codec.toBytes(arriving);
        peer.deliver(() -> peer.handler.onMessage(peer, codec.fromBytes(bytes)));
      }
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        endpoints.remove(this);
        timeline.schedule(1, () -> loop.execute(() -> handler.onClose(this, null)));
        if (peer != null) {
          peer.deliver(peer::close);
        }
      }
    }

    @Override
    public String getPeerName() {
      return peer.loop.name;
    }

    private void deliver(Runnable event) {
      lastArrivalMillis =
          Math.max(lastArrivalMillis, timeline.nowMillis() + latencyMillis.getAsLong());
      timeline.schedule(
          lastArrivalMillis - timeline.nowMillis(),
          () ->
              loop.execute(() -> {
                if (!closed) {
                  event.run();
                }
              }));
    }
  }
}
