package io.schemalog.acceptance.stream;

import io.schemalog.agent.stream.StreamService;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SimulatedEndpoint;
import io.schemalog.protocol.transport.SteppedLoop;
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
  /** Only recorded: it delays no event. */
  long pollIntervalNanos;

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
        client.resetConnection();
      }
    }
  }

  @Override
  public void setPollIntervalNanos(long intervalNanos) {
    pollIntervalNanos = intervalNanos;
  }

  @Override
  @SuppressWarnings("unchecked") // Readers use only the stream protocol.
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    Endpoint client = new Endpoint(node, (ConnectionHandler<StreamMessage>) handler);
    Endpoint server = new Endpoint(node, services.get(node).newHandler());
    clients.add(client);
    client.connectTo(server);
    return (Connection<M>) client;
  }

  private final class Endpoint extends SimulatedEndpoint<StreamMessage> {
    private final NodeName server;
    private boolean broken;

    Endpoint(NodeName server, ConnectionHandler<StreamMessage> handler) {
      super(StreamMessage.CODEC, handler, server.toString());
      this.server = server;
    }

    @Override
    protected List<StreamMessage> interceptMessage(StreamMessage message) {
      StreamMessage sent = interceptor.apply(message);
      return sent == null ? List.of() : List.of(sent);
    }

    @Override
    protected void scheduleArrival(Runnable event) {
      schedule(
          Duration.ofMillis(1),
          () -> {
            // As with TCP, nothing arrives after something that was lost.
            broken |= silentServers.contains(server);
            if (!broken) {
              event.run();
            }
          });
    }

    @Override
    protected void onClose(Runnable closeCallback) {
      clients.remove(this);
      execute(closeCallback);
    }
  }
}
