package io.schemalog.workload.load;

/** How a request ended. */
public enum RequestOutcome {
  SUCCEEDED,
  /** The request had no effect. */
  FAILED,
  /** The request had no effect, and was refused after waiting too long for a connection. */
  POOL_TIMEOUT,
  /** The write may have taken effect, or may yet do so. */
  UNKNOWN;

  public boolean mayHaveTakenEffect() {
    return this == SUCCEEDED || this == UNKNOWN;
  }
}
