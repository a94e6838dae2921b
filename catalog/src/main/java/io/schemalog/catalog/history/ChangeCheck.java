package io.schemalog.catalog.history;

import io.schemalog.catalog.LogPosition;

/** What applying a change to a history would do. */
public sealed interface ChangeCheck {
  /** The preconditions hold and at least one table gets a new version or is dropped. */
  record Applicable() implements ChangeCheck {}

  /** The preconditions hold, and every table would stay as it is. */
  record NoEffect() implements ChangeCheck {}

  /** A change with this id was saved at {@code position}. */
  record AlreadySaved(LogPosition position) implements ChangeCheck {}

  /** The table {@code tableName} changed after the change was resolved. */
  record Conflict(String tableName) implements ChangeCheck {}
}
