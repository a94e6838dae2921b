package io.schemalog.replication;

/** Thrown when this member cannot read an entry. Another member may be able to. */
public final class LogReadException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Why the entry cannot be read. */
  public enum Reason {
    /** The entry's segment is deleted. */
    PRUNED,
    /** The entry is unreadable or fails its checksum. A repair from a peer has been started. */
    DAMAGED
  }

  private final Reason reason;
  private final long index;

  public LogReadException(Reason reason, long index) {
    super("log entry " + index + " cannot be read: " + reason);
    this.reason = reason;
    this.index = index;
  }

  public Reason reason() {
    return reason;
  }

  public long index() {
    return index;
  }
}
