package io.schemalog.protocol.transport;

/** The peers disagree on the protocol version, the cluster, the node or the secret. */
public final class HandshakeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public HandshakeException(String message) {
    super(message);
  }
}
