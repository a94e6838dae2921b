package io.schemalog.server.warmup;

import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import java.util.concurrent.Executor;

/** One end of a connection within an event loop. Messages are encoded, as for a socket. */
final class MemoryConnection<M> implements Connection<M> {
  private final Executor loop;
  private final Protocol<M> protocol;
  private final ConnectionHandler<M> handler;
  private MemoryConnection<M> peer = this;
  private boolean isClosed;

  private MemoryConnection(Executor loop, Protocol<M> protocol, ConnectionHandler<M> handler) {
    this.loop = loop;
    this.protocol = protocol;
    this.handler = handler;
    loop.execute(() -> handler.onOpen(this));
  }

  /** Returns the client's end. */
  static <M> Connection<M> open(
      Executor loop,
      Protocol<M> protocol,
      ConnectionHandler<M> client,
      ConnectionHandler<M> server) {
    MemoryConnection<M> connection = new MemoryConnection<>(loop, protocol, client);
    connection.peer = new MemoryConnection<>(loop, protocol, server);
    connection.peer.peer = connection;
    return connection;
  }

  @Override
  public void send(M message) {
    if (!isClosed) {
      byte[] encoded = protocol.codec().toBytes(message);
      loop.execute(() -> peer.handler.onMessage(peer, protocol.codec().fromBytes(encoded)));
    }
  }

  @Override
  public boolean isWritable() {
    return !isClosed;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      loop.execute(() -> handler.onClose(this, null));
      peer.close();
    }
  }

  @Override
  public String getPeerName() {
    return "warm-up";
  }
}
