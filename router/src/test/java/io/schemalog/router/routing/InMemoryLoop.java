package io.schemalog.router.routing;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.SteppedLoop;

/** A stepped loop whose connections deliver messages in memory, without encoding them. */
final class InMemoryLoop extends SteppedLoop {
  /** Returns the server's handler for a new connection, or null to refuse it. */
  interface Acceptor {
    ConnectionHandler<?> accept(NodeName node, Service service);
  }

  /** Whether connections offer datagrams, which the test loses by not answering them. */
  boolean usesDatagrams;

  /** Whether sending a statement throws, as a defect in its encoding would. */
  boolean failsStatements;

  int probeCount;

  private final Acceptor acceptor;

  InMemoryLoop(Acceptor acceptor) {
    this.acceptor = acceptor;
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
      if (failsStatements && message instanceof QueryRequest.Execute) {
        throw new IllegalStateException("failsStatements is set");
      }
      execute(() -> {
        if (open && peer.open) {
          peer.handler.onMessage(peer, message);
        }
      });
    }

    @Override
    public void sendDatagram(M message) {
      if (usesDatagrams) {
        execute(() -> peer.handler.onDatagram(peer, message));
      } else {
        send(message);
      }
    }

    @Override
    public boolean usesDatagrams() {
      return usesDatagrams;
    }

    @Override
    public void probeDatagrams() {
      probeCount++;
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
