package io.schemalog.workload.result;

/** The ways in which an answer, an event or a history can be wrong. */
public enum ViolationKind {
  /** A value under another column's name, or a missing, repeated or unknown column. */
  WRONG_COLUMN,
  /** A missing or unrequested row, or a wrong affected-row count. */
  WRONG_ROW,
  /** A primary read that misses a write which was acknowledged or read before it began. */
  STALE_READ,
  /** A table that holds fewer or more writes than its clients' acknowledgements allow. */
  LOST_OR_REPEATED_WRITE,
  /** Operations on one row for which no linearization exists. */
  NOT_LINEARIZABLE,
  /** A non-retryable error for a valid statement. */
  UNEXPECTED_ERROR,
  /** A change that was acknowledged or seen but is not in the history, or histories that differ. */
  FORKED_HISTORY,
  /** An answer with a structure that the table no longer had, or never had. */
  WRONG_STRUCTURE,
  /** An event whose values or definition are not those of its position. */
  WRONG_EVENT,
  /** A stream that omits, repeats or reorders events. */
  STREAM_GAP,
  /** A router's view of a shard that moved backward. */
  VIEW_REGRESSION,
  /** A saved change that a connected router did not show in time. */
  STALE_VIEW,
  /** A query on an unchanged table that a schema change refused or blocked. */
  BLOCKED_QUERY,
  /** A cluster that did not serve again after the faults had ended. */
  NO_PROGRESS
}
