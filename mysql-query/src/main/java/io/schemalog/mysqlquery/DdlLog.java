package io.schemalog.mysqlquery;

import io.schemalog.mysqlquery.pool.ExecutedSet;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.query.SavedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The DDL in the binary log of a shard's primary, read past the history and without it. It shows
 * that a table with the planned definition has also kept its names. Thread-safe; see
 * journal/pending-versions.md.
 */
public interface DdlLog {
  /** Reads from {@code primary}, unless it does so already. */
  void follow(Address primary);

  /** Returns whether it lacks a starting point, or has DDL that is not known to be saved. */
  boolean needsSavedSet();

  void recordSaved(SavedSet saved);

  /** Replaces the replicas' own transactions that need not be read, since they change no value. */
  void recordVerified(String gtids);

  /** Returns whether {@link #getMinimumViewIndex} accounts for all of {@code executed}. */
  boolean hasRead(ExecutedSet executed);

  /** Completes on any thread once {@link #hasRead} holds, or cannot be expected soon. */
  CompletableFuture<?> awaitRead(ExecutedSet executed);

  /**
   * Returns the schema index from which a view has all DDL that was read and may have removed the
   * name of {@code table} or of one of its columns. That is {@link Long#MAX_VALUE} if some is
   * unsaved.
   */
  long getMinimumViewIndex(String table);

  /** Returns {@code gtids} without the unsaved transactions that were read and are no DDL. */
  String omitRowChanges(String gtids);

  void close();
}
