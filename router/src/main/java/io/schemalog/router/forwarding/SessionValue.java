package io.schemalog.router.forwarding;

import java.util.Map;

/** A value that MySQL keeps for a connection, and a router for a session. */
public enum SessionValue {
  AUTOCOMMIT,
  CONNECTION_ID,
  ERROR_COUNT,
  FOUND_ROWS,
  LAST_INSERT_ID,
  READ_ONLY,
  ROW_COUNT,
  WAIT_TIMEOUT,
  WARNING_COUNT;

  /** By the upper-case name of a function without arguments. */
  static final Map<String, SessionValue> BY_FUNCTION =
      Map.of(
          "CONNECTION_ID", CONNECTION_ID,
          "FOUND_ROWS", FOUND_ROWS,
          "LAST_INSERT_ID", LAST_INSERT_ID,
          "ROW_COUNT", ROW_COUNT);

  /** By the lower-case name of a system variable. */
  static final Map<String, SessionValue> BY_VARIABLE =
      Map.of(
          "autocommit", AUTOCOMMIT,
          "error_count", ERROR_COUNT,
          "identity", LAST_INSERT_ID,
          "last_insert_id", LAST_INSERT_ID,
          "pseudo_thread_id", CONNECTION_ID,
          "transaction_read_only", READ_ONLY,
          "wait_timeout", WAIT_TIMEOUT,
          "warning_count", WARNING_COUNT);

  public boolean isUnsigned() {
    return this != AUTOCOMMIT && this != FOUND_ROWS && this != READ_ONLY && this != ROW_COUNT;
  }
}
