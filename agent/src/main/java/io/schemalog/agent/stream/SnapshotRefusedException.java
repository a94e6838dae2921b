package io.schemalog.agent.stream;

/** No server can give the requested snapshot until its tables or a setting are changed. */
public final class SnapshotRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public SnapshotRefusedException(String reason) {
    super(reason);
  }
}
