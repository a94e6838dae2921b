package io.schemalog.workload.load;

/** How a request ended. */
public enum RequestOutcome {
  SUCCEEDED,
  /** The request had no effect. */
  FAILED,
  /** The write may have taken effect, or may yet do so. */
  UNKNOWN
}
