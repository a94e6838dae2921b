package io.schemalog.launcher;

/** Thrown when nodes cannot be started or stopped. The message is for the operator. */
public final class LaunchException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public LaunchException(String message) {
    super(message);
  }

  public LaunchException(String message, Throwable cause) {
    super(message, cause);
  }
}
