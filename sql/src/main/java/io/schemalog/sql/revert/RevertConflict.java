package io.schemalog.sql.revert;

/** Something that a revert would have to restore is no longer as the rollout left it. */
final class RevertConflict extends RuntimeException {
  private static final long serialVersionUID = 1L;

  RevertConflict(String message) {
    super(message, null, false, false);
  }
}
