package io.schemalog.protocol.transport;

import io.schemalog.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Receives the events of connections, on their event loop, never from within a call to one. */
public interface ConnectionHandler<M> {
  int LARGE_MESSAGE_BYTES = 16 << 10;

  /** Called once the peer is authenticated. */
  default void onOpen(Connection<M> connection) {}

  /**
   * Returns whether to go on buffering a message of over {@link #LARGE_MESSAGE_BYTES}. Called
   * whenever more of it has arrived. A refused message is skipped, and the connection stays open.
   *
   * @param prefix the first 32 bytes of the encoded message
   */
  default boolean admitLargeMessage(int length, ByteReader prefix) {
    return true;
  }

  void onMessage(Connection<M> connection, M message);

  /** Receives a message that arrived as a datagram; see {@link Connection#sendDatagram}. */
  default void onDatagram(Connection<M> connection, M message) {
    onMessage(connection, message);
  }

  default void onWritable(Connection<M> connection) {}

  /**
   * Called exactly once, last, also when an outgoing connection never opened.
   *
   * @param cause null for an orderly close; a {@link HandshakeException} if retrying cannot help
   */
  void onClose(Connection<M> connection, @Nullable Throwable cause);
}
