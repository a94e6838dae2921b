package io.schemalog.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement that the server answered with an error, or did not answer. */
public final class StatementException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable ServerError error;

  StatementException(ServerError error) {
    super(error.toString());
    this.error = error;
  }

  StatementException(String message, Throwable cause) {
    super(message, cause);
    this.error = null;
  }

  /** Returns the server's answer, which is absent after a connection failure or a timeout. */
  public Optional<ServerError> getError() {
    return Optional.ofNullable(error);
  }

  /** Returns whether an idempotent statement may succeed when it is repeated. */
  public boolean isTransient() {
    return error == null || error.isRetryable() || error.isShutdown() || error.isOutcomeUnknown();
  }
}
