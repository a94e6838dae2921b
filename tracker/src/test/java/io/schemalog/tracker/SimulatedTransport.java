package io.schemalog.tracker;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SimulatedEndpoint;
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

  int connectionAttemptCount;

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

    /** Starts the publisher of {@code host} on this loop, listening as {@code node}. */
    SchemaPublisher startPublisher(NodeName node, PublisherHost host) {
      SchemaPublisher publisher = new SchemaPublisher(this, host);
      listeners.put(node, new Listener(this, publisher::newConnectionHandler));
      publisher.start();
      return publisher;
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
      connectionAttemptCount++;
      Endpoint client =
          new Endpoint(this, (ConnectionHandler<TrackerMessage>) handler, node.toString());
      Listener listener = listeners.get(node);
      if (listener == null) {
        client.close();
      } else {
        client.connectTo(new Endpoint(listener.loop(), listener.handlers().get(), name));
      }
      return (Connection<M>) client;
    }
  }

  private final class Endpoint extends SimulatedEndpoint<TrackerMessage> {
    private final Loop loop;
    private long lastArrivalMillis;

    Endpoint(Loop loop, ConnectionHandler<TrackerMessage> handler, String peerName) {
      super(TrackerMessage.PROTOCOL.codec(), handler, peerName);
      this.loop = loop;
      endpoints.add(this);
    }

    @Override
    protected List<TrackerMessage> interceptMessage(TrackerMessage message) {
      return interceptor.intercept(loop.name, getPeerName(), message);
    }

    @Override
    protected void scheduleArrival(Runnable event) {
      lastArrivalMillis =
          Math.max(lastArrivalMillis, timeline.nowMillis() + latencyMillis.getAsLong());
      timeline.schedule(lastArrivalMillis - timeline.nowMillis(), () -> loop.execute(event));
    }

    @Override
    protected void onClose(Runnable closeCallback) {
      endpoints.remove(this);
      timeline.schedule(1, () -> loop.execute(closeCallback));
    }
  }
}
