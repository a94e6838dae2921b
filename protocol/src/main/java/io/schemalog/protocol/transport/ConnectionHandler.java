package io.schemalog.protocol.transport;

import org.jspecify.annotations.Nullable;

/** Receives the events of connections, on their event loop, never from within a call to one. */
public interface ConnectionHandler<M> {
  /** Called once the peer is authenticated. */
  default void onOpen(Connection<M> connection) {}

  void onMessage(Connection<M> connection, M message);

  default void onWritable(Connection<M> connection) {}

  /**
   * Called exactly once, last, also when an outgoing connection never opened.
   *
   * @param cause null for an orderly close; a {@link HandshakeException} if retrying cannot help
   */
  void onClose(Connection<M> connection, @Nullable Throwable cause);
}
