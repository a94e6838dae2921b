package io.schemalog.acceptance.stream;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SteppedLoop;
import io.schemalog.server.stream.StreamService;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** One event loop for a reader and its servers, in simulated time. Messages are really encoded. */
final class SimulatedLoop extends SteppedLoop {

  private final Map<NodeName, StreamService> services = new HashMap<>();
  private final Set<NodeName> silentServers = new HashSet<>();
  private final Set<Endpoint> clients = new LinkedHashSet<>();
  private UnaryOperator<StreamMessage> interceptor = message -> message;

  void listen(NodeName server, StreamService service) {
    services.put(server, service);
  }

  /** Sees every message, and may replace it, or drop it by returning null. */
  void setInterceptor(UnaryOperator<StreamMessage> interceptor) {
    this.interceptor = interceptor;
  }

  /** Makes {@code server}'s connections lose everything from now on, without closing. */
  void setSilent(NodeName server, boolean silent) {
    if (silent) {
      silentServers.add(server);
    } else if (silentServers.remove(server)) {
      resetConnections(server);
    }
  }

  /** Closes {@code server}'s connections and loses the messages in flight. */
  void resetConnections(NodeName server) {
    for (Endpoint client : List.copyOf(clients)) {
      if (client.server.equals(server)) {
        client.close();
        client.peer.close();
      }
    }
  }

  @Override
  @SuppressWarnings("unchecked") // Readers use only the stream protocol.
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    Endpoint client = new Endpoint(node, (ConnectionHandler<StreamMessage>) handler);
    Endpoint server = new Endpoint(node, services.get(node).newHandler());
    client.peer = server;
    server.peer = client;
    clients.add(client);
    server.deliver(() -> server.handler.onOpen(server));
    client.deliver(() -> client.handler.onOpen(client));
    return (Connection<M>) client;
  }

  private final class Endpoint implements Connection<StreamMessage> {
    private final NodeName server;
    private final ConnectionHandler<StreamMessage> handler;
    private Endpoint peer;
    private boolean closed;
    private boolean broken;

    Endpoint(NodeName server, ConnectionHandler<StreamMessage> handler) {
      this.server = server;
      this.handler = handler;
    }

    @Override
    public void send(StreamMessage message) {
      StreamMessage sent = closed ? null : interceptor.apply(message);
      if (sent != null) {
        byte[] bytes = StreamMessage.CODEC.toBytes(sent);
        peer.deliver(() -> peer.handler.onMessage(peer, StreamMessage.CODEC.fromBytes(bytes)));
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
        clients.remove(this);
        execute(() -> handler.onClose(this, null));
        peer.deliver(peer::close);
      }
    }

    @Override
    public String getPeerName() {
      return server.toString();
    }

    private void deliver(Runnable event) {
      schedule(
          Duration.ofMillis(1),
          () -> {
            // As with TCP, nothing arrives after something that was lost.
            broken |= silentServers.contains(server);
            if (!closed && !broken) {
              event.run();
            }
          });
    }
  }
}
