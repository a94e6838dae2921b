package io.schemalog.router.routing;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** An event loop that a test advances by hand, with in-memory connections. */
final class ManualLoop implements EventLoop {
  /** Returns the server's handler for a new connection, or null to refuse it. */
  interface Acceptor {
    ConnectionHandler<?> accept(NodeName node, Service service);
  }

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final Acceptor acceptor;
  private long nowNanos;
  private long lastSequence;

  ManualLoop(Acceptor acceptor) {
    this.acceptor = acceptor;
  }

  /** Runs every task that is due within {@code duration}. */
  void advance(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    Task task = new Task(nowNanos + delay.toNanos(), ++lastSequence, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  @SuppressWarnings("unchecked") // The acceptor chooses the handler by the protocol's service.
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    Pipe<M> client = new Pipe<>(handler);
    ConnectionHandler<M> accepted =
        (ConnectionHandler<M>) acceptor.accept(node, protocol.service());
    if (accepted == null) {
      client.close();
      return client;
    }
    Pipe<M> server = new Pipe<>(accepted);
    client.peer = server;
    server.peer = client;
    execute(() -> accepted.onOpen(server));
    execute(() -> handler.onOpen(client));
    return client;
  }

  private final class Pipe<M> implements Connection<M> {
    private final ConnectionHandler<M> handler;
    private Pipe<M> peer;
    private boolean open = true;

    Pipe(ConnectionHandler<M> handler) {
      this.handler = handler;
    }

    @Override
    public void send(M message) {
      execute(() -> {
        if (open && peer.open) {
          peer.handler.onMessage(peer, message);
        }
      });
    }

    @Override
    public boolean isWritable() {
      return open;
    }

    @Override
    public void setReading(boolean reading) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      if (open) {
        open = false;
        execute(() -> handler.onClose(this, null));
        if (peer != null) {
          peer.close();
        }
      }
    }

    @Override
    public String getPeerName() {
      return "peer";
    }
  }
}
