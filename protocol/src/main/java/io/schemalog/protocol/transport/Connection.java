package io.schemalog.protocol.transport;

/** An ordered, reliable message channel. Used only on the thread of its {@link EventLoop}. */
public interface Connection<M> {
  /**
   * Encodes {@code message} now and writes it at the end of the loop iteration, together with the
   * others. Messages sent before the connection is open are queued; after it is closed, dropped.
   * Never calls the handler.
   *
   * @throws IllegalArgumentException if the encoding exceeds {@link Protocol#MAX_MESSAGE_BYTES}
   */
  void send(M message);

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
}
