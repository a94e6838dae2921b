package io.schemalog.stream;

/** A position or checkpoint is not from this cluster's log. */
public final class ForeignPositionException extends StreamRefusedException {
  private static final long serialVersionUID = 1L;

  ForeignPositionException(String requested, String reason) {
    super(requested + " is not from this cluster's log: " + reason);
  }
}
