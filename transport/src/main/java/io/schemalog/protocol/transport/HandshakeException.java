package io.schemalog.protocol.transport;

/** The peers disagree on the protocol version, the cluster, the node or the secret. */
public final class HandshakeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean isReleaseMismatch;

  public HandshakeException(String message) {
    this(message, false);
  }

  private HandshakeException(String message, boolean isReleaseMismatch) {
    super(message);
    this.isReleaseMismatch = isReleaseMismatch;
  }

  static HandshakeException createReleaseMismatch(String message) {
    return new HandshakeException(message, true);
  }

  /** Returns whether the peer runs another release, so that its cluster is unknown. */
  public boolean isReleaseMismatch() {
    return isReleaseMismatch;
  }
}
