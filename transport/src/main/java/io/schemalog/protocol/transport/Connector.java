package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;

/** Opens connections for one event loop. */
public interface Connector {
  /** Starts to connect. A failure is reported through the handler; nothing reconnects by itself. */
  <M> Connection<M> connect(NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler);
}
