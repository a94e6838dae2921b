package io.schemalog.protocol.transport;

import io.schemalog.codec.Codec;

/** A service with the encoding of its messages, in both directions. */
public record Protocol<M>(Service service, Codec<M> codec) {

  /** The largest encoded message. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;
}
