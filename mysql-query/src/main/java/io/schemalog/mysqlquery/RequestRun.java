package io.schemalog.mysqlquery;

import org.jspecify.annotations.Nullable;

/** A router's statement from its arrival to its response. Owned by the event loop. */
interface RequestRun {
  /** {@code open} is the client's transaction, unless this is its first statement. */
  void start(@Nullable Transaction open);

  /** Returns whether the statement may commit, for which it needs a lease. */
  boolean isAutocommitWrite();

  /** Ends the statement with error 1317, unless it is too late for that. */
  void cancel();

  /** Cancels the statement, and rolls back its transaction. */
  void abandonTransaction();

  /** Continues a reply that has waited for the router's credit. */
  void resumeReply();
}
