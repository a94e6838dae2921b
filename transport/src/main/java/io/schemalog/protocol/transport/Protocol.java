package io.schemalog.protocol.transport;

import io.schemalog.codec.Codec;

/** A service with the encoding of its messages, in both directions. */
public record Protocol<M>(Service service, Codec<M> codec) {
  /**
   * Counts the additions to protocol version 3: 0 is release 0.3.0, 1 is 0.4.0, and 2 is 0.4.1. An
   * addition may be sent only to a peer whose {@link Connection#getPeerRevision} includes it.
   */
  public static final int REVISION = 2;

  /** The largest encoded message. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;
}
