package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.TrunkMessage.Batch;
import io.schemalog.protocol.transport.TrunkMessage.Frame;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Event loops and the sockets of trunks between them, on one simulated clock. */
final class TrunkNetwork {
  final SteppedLoop clock = new SteppedLoop();
  final List<Socket> sockets = new ArrayList<>();

  /** Rewrites the frames of every batch, to plant a fault. */
  UnaryOperator<List<Frame>> rewriter = frames -> frames;

  long batchCount;
  long frameCount;

  private final RandomGenerator random;
  private final int maxDelayMicros;

  TrunkNetwork(RandomGenerator random, int maxDelayMicros) {
    this.random = random;
    this.maxDelayMicros = maxDelayMicros;
  }

  void openSocket(
      Loop clientLoop,
      ConnectionHandler<TrunkMessage> client,
      Loop serverLoop,
      ConnectionHandler<TrunkMessage> server) {
    List<Socket> ends = List.of(new Socket(clientLoop, client), new Socket(serverLoop, server));
    for (int index = 0; index < 2; index++) {
      Socket end = ends.get(index);
      end.peer = ends.get(1 - index);
      end.loop.execute(() -> end.handler.onOpen(end));
    }
    sockets.addAll(ends);
  }

  /** Runs tasks in order, each after a random delay. */
  class OrderedQueue {
    private long lastNanos;

    void add(int maxMicros, Runnable task) {
      lastNanos = Math.max(lastNanos, clock.nanoTime() + 1000L * random.nextInt(maxMicros + 1));
      clock.schedule(Duration.ofNanos(lastNanos - clock.nanoTime()), task);
    }

    void pause(Duration duration) {
      lastNanos = Math.max(lastNanos, clock.nanoTime() + duration.toNanos());
    }
  }

  /** One thread. It runs nothing once its process has been killed. */
  final class Loop extends OrderedQueue implements EventLoop {
    private boolean killed;

    void kill() {
      killed = true;
      sockets.stream().filter(socket -> socket.loop.equals(this)).forEach(Socket::close);
    }

    @Override
    public void execute(Runnable task) {
      add(
          maxDelayMicros / 100,
          () -> {
            if (!killed) {
              task.run();
            }
          });
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return clock.schedule(delay, () -> execute(task));
    }

    @Override
    public long nanoTime() {
      return clock.nanoTime();
    }

    @Override
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      throw new UnsupportedOperationException("connections come from a TrunkPool");
    }
  }

  /** One end of a socket. Pausing it delays what it sends. */
  final class Socket extends OrderedQueue implements Connection<TrunkMessage> {
    private final Loop loop;
    private final ConnectionHandler<TrunkMessage> handler;
    private @Nullable Socket peer;
    private boolean closed;

    Socket(Loop loop, ConnectionHandler<TrunkMessage> handler) {
      this.loop = loop;
      this.handler = handler;
    }

    boolean isOpen() {
      return !closed;
    }

    @Override
    public void send(TrunkMessage message) {
      if (closed) {
        return;
      }
      TrunkMessage sent = message;
      if (message instanceof Batch batch) {
        batchCount++;
        frameCount += batch.frames().size();
        sent = new Batch(batch.receivedBatchCount(), rewriter.apply(batch.frames()));
      }
      byte[] bytes = TrunkMessage.CODEC.toBytes(sent);
      Socket receiver = requireNonNull(peer);
      add(maxDelayMicros, () -> receiver.loop.execute(() -> receiver.receiveMessage(bytes)));
    }

    @Override
    public void close() {
      Socket receiver = requireNonNull(peer);
      closeThisEnd();
      add(maxDelayMicros, () -> receiver.loop.execute(receiver::closeThisEnd));
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void setReading(boolean reading) {
      throw new AssertionError("a trunk must always be read");
    }

    @Override
    public String getPeerName() {
      return "trunk";
    }

    private void receiveMessage(byte[] bytes) {
      if (!closed) {
        handler.onMessage(this, TrunkMessage.CODEC.fromBytes(bytes));
      }
    }

    private void closeThisEnd() {
      if (!closed) {
        closed = true;
        loop.execute(() -> handler.onClose(this, new IOException("socket closed")));
      }
    }
  }
}
