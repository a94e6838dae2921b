package io.schemalog.rollout.context;

/** Ends a driver whose rollout has moved on to a later epoch. */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public SupersededException(String rolloutId) {
    super("rollout " + rolloutId + " has a later epoch");
  }
}
