package io.schemalog.stream;

/**
 * The shard's clock has skipped or repeated the start time. The message names the positions around
 * that period.
 */
public final class AmbiguousTimeException extends StreamRefusedException {
  private static final long serialVersionUID = 1L;

  AmbiguousTimeException(String requested, String reason) {
    super(requested + " is ambiguous: " + reason);
  }
}
