package io.schemalog.binlog.source;

import io.schemalog.protocol.change.Gtid;
import org.jspecify.annotations.Nullable;

/** The effect of a transaction cannot be known, so its shard must stop before it. */
public final class UnfollowableException extends Exception {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable Gtid gtid;

  /** {@code reason} is a sentence without its full stop. */
  public UnfollowableException(String reason) {
    super(reason);
    this.gtid = null;
  }

  /** Attributes the reason of {@code cause} to the transaction {@code gtid}. */
  public UnfollowableException(Gtid gtid, Exception cause) {
    super("cannot follow transaction " + gtid + ": " + cause.getMessage(), cause);
    this.gtid = gtid;
  }

  public @Nullable Gtid getGtid() {
    return gtid;
  }
}
