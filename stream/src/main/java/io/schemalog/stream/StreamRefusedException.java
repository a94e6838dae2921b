package io.schemalog.stream;

/** The cluster cannot serve the requested start. Retrying does not help; a snapshot does. */
public abstract sealed class StreamRefusedException extends Exception
    permits AmbiguousTimeException,
        PositionPrunedException,
        ForeignPositionException,
        UnloggedChangeException {
  private static final long serialVersionUID = 1L;

  StreamRefusedException(String message) {
    super(message);
  }
}
