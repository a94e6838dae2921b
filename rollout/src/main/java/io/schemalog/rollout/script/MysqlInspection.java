package io.schemalog.rollout.script;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest.InspectTables;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.rollout.context.LeaderCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Asks a shard's MySQL primary about its tables. Every method throws an {@link
 * UncheckedIOException} while the shard cannot reach that primary.
 */
public record MysqlInspection(LeaderCaller control, int shard) {
  /** A request for this many tables ends well within its timeout. */
  static final int MAX_REQUEST_TABLES = 200;

  public static MysqlInspection create(ControlClient control, int shard) {
    return new MysqlInspection(control::callLeader, shard);
  }

  /** Waits briefly for the history. Returns false if MySQL has transactions that it lacks. */
  public boolean waitForHistory() {
    return sendRequest(new InspectTables(List.of(), true, List.of(), List.of())).isHistoryCurrent();
  }

  public Map<String, InspectedTable> inspectTables(Collection<String> tables) {
    Map<String, InspectedTable> inspected = new TreeMap<>();
    tables.stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_TABLES))
        .forEach(page ->
            inspected.putAll(
                sendRequest(new InspectTables(page, false, List.of(), List.of())).tables()));
    return inspected;
  }

  /** Returns one of the constant SQL {@code conditions} that is false. */
  public Optional<String> findFalseCondition(Collection<String> conditions) {
    return conditions.stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_TABLES))
        .map(page -> sendRequest(new InspectTables(List.of(), false, page, List.of())))
        .flatMap(response -> response.falseConditions().stream())
        .findFirst();
  }

  /** Returns the new name of each of {@code tables} that unsaved DDL has renamed. */
  public Map<String, String> fetchUnsavedNames(List<String> tables) {
    return sendRequest(new InspectTables(List.of(), false, List.of(), tables)).unsavedNames();
  }

  private ControlResponse.Inspection sendRequest(InspectTables request) {
    try {
      return control.callLeader(shard, request, ControlResponse.Inspection.class);
    } catch (SqlException e) {

      throw new UncheckedIOException("shard " + shard + ": " + e.getMessage(), new IOException(e));
    }
  }
}
