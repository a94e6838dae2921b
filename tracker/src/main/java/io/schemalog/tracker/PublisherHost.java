package io.schemalog.tracker;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The server that a {@link SchemaPublisher} speaks for. Called on the publisher's event loop. */
public interface PublisherHost {
  /** Returns the history of the committed entries that the server has applied. */
  SchemaHistory getHistory();

  /** Returns what {@code table} has been in the applied entries. */
  default TableLineage getLineage(String table) {
    return TableLineage.of(getHistory(), table);
  }

  /**
   * Returns the tables that were renamed from another placement rule, each with its former name.
   */
  default Map<String, String> mapMisplacedTables() {
    return Map.of();
  }

  Heartbeat getHeartbeat();

  /** Returns whether the committed log has {@code position}, unless this server cannot tell. */
  Optional<Boolean> containsPosition(LogPosition position);

  /**
   * Runs a read barrier. Passes true once this server is confirmed as the leader and has applied
   * everything committed before the call, or false if it is not the leader.
   */
  void confirmLeadership(Consumer<Boolean> callback);
}
