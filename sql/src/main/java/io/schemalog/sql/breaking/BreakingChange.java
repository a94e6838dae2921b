package io.schemalog.sql.breaking;

/** A change that can break running applications or consumers, described for an operator. */
public record BreakingChange(Kind kind, String description) {
  /** The ways in which a change can break them. */
  public enum Kind {
    DROP,
    RENAME,
    REORDER,
    NARROWING,
    REQUIRED_COLUMN,
    /** An existing statement still succeeds, and stores something else. */
    CHANGED_EFFECT,
    TRUNCATE
  }
}
