package io.schemalog.protocol.admin;

/** Thrown when a rollout command is refused. The message is for the operator. */
public final class RolloutException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RolloutException(String message) {
    super(message);
  }
}
