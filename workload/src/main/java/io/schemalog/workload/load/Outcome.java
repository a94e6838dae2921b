package io.schemalog.workload.load;

/** How a request ended. */
public enum Outcome {
  SUCCEEDED,
  /** The request had no effect. */
  FAILED,
  /** The write may have taken effect, or may yet do so. */
  UNKNOWN
}
