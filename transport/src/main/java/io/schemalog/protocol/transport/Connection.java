package io.schemalog.protocol.transport;

import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** An ordered, reliable message channel. Used only on the thread of its {@link EventLoop}. */
public interface Connection<M> {
  /** A message with this many bytes of variable content still fits in a datagram. */
  int MAX_DATAGRAM_PAYLOAD_BYTES = 1100;

  /**
   * Encodes {@code message} now and writes it at the end of the loop iteration, together with the
   * others. Messages sent before the connection is open are queued; after it is closed, dropped.
   * Never calls the handler.
   *
   * @throws IllegalArgumentException if the encoding exceeds {@link Protocol#MAX_MESSAGE_BYTES}
   */
  void send(M message);

  /**
   * Sends a small message that may be lost or overtaken, but is not delivered once the receiver's
   * end has closed. It leaves as a datagram if {@link #usesDatagrams} and it fits, and otherwise as
   * by {@link #send}.
   */
  default void sendDatagram(M message) {
    send(message);
  }

  /** Returns whether the last probe found that datagrams arrive in both directions. */
  default boolean usesDatagrams() {
    return false;
  }

  /**
   * On an outgoing connection, starts to negotiate datagrams or to check that they still arrive.
   */
  default void probeDatagrams() {}

  /**
   * Returns whether the connection is open and its send queue is short. After a false result,
   * {@link ConnectionHandler#onWritable} signals the change.
   */
  boolean isWritable();

  /** Stops or resumes reading from the socket. Messages already read are still delivered. */
  void setReading(boolean reading);

  /** Writes what the socket takes at once, then closes. The handler's onClose follows later. */
  void close();

  /** Returns the peer's node name, or the label that a reader or command gave itself. */
  String getPeerName();

  /** Returns whether the connection goes through another server; see {@link TunnelSelector}. */
  default boolean isTunneled() {
    return false;
  }

  /** Returns whether a new connection to the same node would have another address or gateway. */
  default boolean hasOutdatedRoute() {
    return false;
  }

  /** Calls {@link TunnelSelector#reportSilence} for the peer, also after the connection's end. */
  default void reportSilence() {}

  /** Returns the other end's socket address, if the connection has one. */
  default @Nullable SocketAddress getPeerAddress() {
    return null;
  }
}
