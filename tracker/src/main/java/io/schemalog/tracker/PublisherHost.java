package io.schemalog.tracker;

import io.schemalog.catalog.history.SchemaHistory;
import java.util.function.Consumer;

/** The server that a {@link SchemaPublisher} speaks for. Called on the publisher's event loop. */
public interface PublisherHost {
  /** Returns the history of the committed entries that the server has applied. */
  SchemaHistory getHistory();

  /** Returns what {@code table} has been in the applied entries. */
  default TableLineage getLineage(String table) {
    return TableLineage.of(getHistory(), table);
  }

  Heartbeat getHeartbeat();

  /** Returns a term since which no restore has raised the server's term. */
  default long getLastJumpTerm() {
    return getHeartbeat().term();
  }

  /**
   * Runs a read barrier. Passes true once this server is confirmed as the primary and has applied
   * everything committed before the call, or false if it is not the primary.
   */
  void confirmLeadership(Consumer<Boolean> callback);
}
