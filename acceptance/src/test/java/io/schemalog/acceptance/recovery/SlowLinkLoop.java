package io.schemalog.acceptance.recovery;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SimulatedEndpoint;
import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** A loop in simulated time whose connections carry 1 MB/s in each direction. */
class SlowLinkLoop extends SteppedLoop {
  private static final long NANOS_PER_BYTE = 1000;
  private static final int READ_BYTES = 20_000;

  private final Function<NodeName, ConnectionHandler<?>> acceptor;
  private int dialCount;

  SlowLinkLoop(Function<NodeName, ConnectionHandler<?>> acceptor) {
    this.acceptor = acceptor;
  }

  int getDialCount() {
    return dialCount;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    dialCount++;
    Endpoint<M> client = new Endpoint<>(protocol.codec(), handler);
    Endpoint<M> server =
        new Endpoint<>(protocol.codec(), (ConnectionHandler<M>) acceptor.apply(node));
    client.receiver = server;
    server.receiver = client;
    client.connectTo(server);
    return client;
  }

  private final class Endpoint<M> extends SimulatedEndpoint<M> {
    private final Codec<M> codec;
    private final ConnectionHandler<M> handler;
    private Endpoint<M> receiver;
    private long arrivalNanos;

    Endpoint(Codec<M> codec, ConnectionHandler<M> handler) {
      super(codec, handler, "peer");
      this.codec = codec;
      this.handler = handler;
    }

    @Override
    protected List<M> interceptMessage(M message) {
      receiver.scheduleReads(codec.toBytes(message).length);
      return List.of(message);
    }

    private void scheduleReads(int length) {
      for (int offset = READ_BYTES; offset < length; offset += READ_BYTES) {
        arrivalNanos = Math.max(arrivalNanos, nanoTime()) + READ_BYTES * NANOS_PER_BYTE;
        scheduleArrival(() -> {
          if (isWritable()) {
            handler.admitLargeMessage(length, new ByteReader(new byte[32]));
          }
        });
      }
    }

    @Override
    protected void scheduleArrival(Runnable event) {
      arrivalNanos = Math.max(arrivalNanos, nanoTime() + 1_000_000);
      schedule(Duration.ofNanos(arrivalNanos - nanoTime()), event);
    }

    @Override
    protected void onClose(Runnable closeCallback) {
      execute(closeCallback);
    }
  }
}
