package io.schemalog.rollout;

/** Ends a driver whose rollout has moved on to a later epoch. */
final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  SupersededException(String rolloutId) {
    super("rollout " + rolloutId + " has a later epoch");
  }
}
