package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one node on one event loop, which close together when the node stops, and what
 * they share. Owned by that loop.
 */
final class ConnectionScope {
  final EventLoop loop;
  final TrafficCounters traffic = new TrafficCounters();
  final FrameBuffers buffers;

  /** By node name; see {@link NettyEventLoop#findConnectionError}. Readable by any thread. */
  final Map<String, String> connectionErrors = new ConcurrentHashMap<>();

  /** False for a command, which reports them itself. */
  final boolean logsConnectionErrors;

  /** Null if all connections are direct. */
  volatile @Nullable TunnelSelector tunnels;

  private final Consumer<Throwable> failureHandler;
  private final Set<Connection<?>> connections = new LinkedHashSet<>();
  private boolean closed;

  ConnectionScope(
      EventLoop loop,
      FrameBuffers buffers,
      Consumer<Throwable> failureHandler,
      boolean logsConnectionErrors) {
    this.logsConnectionErrors = logsConnectionErrors;
    this.loop = loop;
    this.buffers = buffers;
    this.failureHandler = failureHandler;
  }

  /** Returns false, and adds nothing, if this scope is closed. */
  boolean addConnection(Connection<?> connection) {
    if (!closed) {
      connections.add(connection);
    }
    return !closed;
  }

  void removeConnection(Connection<?> connection) {
    connections.remove(connection);
  }

  boolean hasConnection(Connection<?> connection) {
    return connections.contains(connection);
  }

  /** Reports an exception from a handler, which is a failure of the node and not of its peer. */
  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  boolean isClosed() {
    return closed;
  }

  void closeConnections(Set<Service> services) {
    for (Connection<?> connection : List.copyOf(connections)) {
      if (connection instanceof NettyConnection<?> socket
          && services.contains(socket.getService())) {
        connection.close();
      }
    }
  }

  @Nullable NodeName findGateway(NodeName node) {
    TunnelSelector selector = tunnels;
    return selector == null ? null : selector.findGateway(node);
  }

  void closeOutdatedRoutes(NodeName node) {
    String name = node.toString();
    connections.stream()
        .filter(
            connection -> connection.getPeerName().equals(name) && connection.hasOutdatedRoute())
        .toList()
        .forEach(Connection::close);
  }

  void close() {
    closed = true;
    List.copyOf(connections).forEach(Connection::close);
  }
}
