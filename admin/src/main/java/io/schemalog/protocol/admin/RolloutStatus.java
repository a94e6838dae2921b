package io.schemalog.protocol.admin;

import java.util.Locale;

/**
 * The life cycle of a rollout.
 *
 * <pre>
 * QUEUED  -> RUNNING, or REJECTED if its check fails
 * RUNNING -> DONE, FAILED, or PAUSED after its canary
 * QUEUED, RUNNING -> PAUSING -> PAUSED
 * PAUSED, FAILED  -> RUNNING, or QUEUED if it had not started
 * any state that is not final -> CANCELLING -> CANCELLED
 * </pre>
 */
public enum RolloutStatus {
  QUEUED,
  RUNNING,
  PAUSING,
  PAUSED,
  FAILED,
  CANCELLING,
  CANCELLED,
  REJECTED,
  DONE;

  /** Returns whether a router must be working on the rollout. */
  public boolean needsDriver() {
    return this == QUEUED || this == RUNNING || this == PAUSING || this == CANCELLING;
  }

  /** Returns whether the rollout has released its tables for good. */
  public boolean isFinal() {
    return this == CANCELLED || this == REJECTED || this == DONE;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
