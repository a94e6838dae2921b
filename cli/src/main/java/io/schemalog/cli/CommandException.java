package io.schemalog.cli;

/** Ends a command with a message on standard error and an {@link ExitStatus}. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int exitStatus;

  public CommandException(int exitStatus, String message) {
    super(message);
    this.exitStatus = exitStatus;
  }

  int getExitStatus() {
    return exitStatus;
  }
}
