package io.schemalog.kafka.sink;

/** Sinks cannot follow a table until the operator does what the message says. */
public final class SinkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SinkException(String message) {
    super(message);
  }
}
