package io.schemalog.protocol.admin;

import java.io.IOException;
import java.io.UncheckedIOException;

/** This process got no answer from a shard's leader. The request may have taken effect. */
@SuppressWarnings("serial")
public final class ShardUnreachableException extends UncheckedIOException {
  private final int shard;

  public ShardUnreachableException(int shard, String message) {
    super(message, new IOException(message));
    this.shard = shard;
  }

  public int getShard() {
    return shard;
  }
}
