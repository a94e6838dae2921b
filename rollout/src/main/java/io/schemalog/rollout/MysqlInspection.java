package io.schemalog.rollout;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest.InspectTables;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.render.HistoryErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard's MySQL primary about its tables. Every method throws an {@link
 * UncheckedIOException} while the shard cannot reach that primary.
 */
public record MysqlInspection(PrimaryCaller control, int shard) {
  /** A request for this many tables ends well within its timeout. */
  static final int MAX_REQUEST_TABLES = 200;

  public static MysqlInspection create(ControlClient control, int shard) {
    return new MysqlInspection(control::callPrimary, shard);
  }

  /** Waits briefly for the history. Returns false if MySQL has transactions that it lacks. */
  boolean waitForHistory() {
    return sendRequest(new InspectTables(List.of(), true, List.of(), List.of(), null))
        .map(ControlResponse.Inspection::isHistoryCurrent)
        .orElse(true);
  }

  /** The result lacks the tables that a leader before release 0.4.1 was asked for. */
  Map<String, InspectedTable> inspectTables(Collection<String> tables) {
    Map<String, InspectedTable> inspected = new TreeMap<>();
    tables.stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_TABLES))
        .forEach(page ->
            sendRequest(new InspectTables(page, false, List.of(), List.of(), null))
                .ifPresent(response -> inspected.putAll(response.tables())));
    return inspected;
  }

  /** Returns those of {@code tables} that unsaved DDL may have changed or renamed. */
  public Set<String> findUnsavedTables(List<String> tables) {
    Map<String, InspectedTable> unchanged = inspectTables(tables);
    unchanged.values().removeIf(table -> !table.differingParts().isEmpty());
    Set<String> unsaved = new TreeSet<>(tables);
    unsaved.removeAll(unchanged.keySet());
    unsaved.addAll(fetchUnsavedNames(tables).keySet());
    return unsaved;
  }

  /**
   * Returns the SQL that the history omits of each part of {@code table}, or null if the primary
   * cannot be asked.
   */
  public @Nullable Map<String, String> findClauses(String table) {
    try {
      InspectedTable inspected = inspectTables(List.of(table)).get(table);
      return inspected == null ? null : inspected.mapClauseSql();
    } catch (UncheckedIOException _) {
      return null;
    }
  }

  /** Returns the parts of {@code table} that differ between the history and the primary. */
  public HistoryErrors fetchHistoryErrors(String table) {
    try {
      InspectedTable inspected = inspectTables(List.of(table)).get(table);
      if (inspected == null) {
        return HistoryErrors.UNKNOWN;
      }
      List<HistoryErrors.Difference> differences =
          inspected.differingParts().entrySet().stream()
              .map(part -> new HistoryErrors.Difference(table, part.getKey(), part.getValue()))
              .toList();
      return new HistoryErrors(differences, true, Map.of());
    } catch (UncheckedIOException _) {
      return HistoryErrors.UNKNOWN;
    }
  }

  /**
   * Returns what is still known of the tables before {@code rolloutId}, which saved no inspection.
   */
  Map<String, InspectedTable> inspectFormerTables(String rolloutId) {
    return sendRequest(new InspectTables(List.of(), false, List.of(), List.of(), rolloutId))
        .map(ControlResponse.Inspection::tables)
        .orElse(Map.of());
  }

  /** Returns one of the constant SQL {@code conditions} that is false. */
  Optional<String> findFalseCondition(Collection<String> conditions) {
    return conditions.stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_TABLES))
        .flatMap(page ->
            sendRequest(new InspectTables(List.of(), false, page, List.of(), null)).stream())
        .flatMap(response -> response.falseConditions().stream())
        .findFirst();
  }

  /** Returns the new name of each of {@code tables} that unsaved DDL has renamed. */
  Map<String, String> fetchUnsavedNames(List<String> tables) {
    return sendRequest(new InspectTables(List.of(), false, List.of(), tables, null))
        .map(ControlResponse.Inspection::unsavedNames)
        .orElse(Map.of());
  }

  private Optional<ControlResponse.Inspection> sendRequest(InspectTables request) {
    try {
      return Optional.of(control.callPrimary(shard, request, ControlResponse.Inspection.class));
    } catch (SqlException e) {
      if (e.error() == SqlError.NOT_SUPPORTED) {
        return Optional.empty();
      }
      throw new UncheckedIOException("shard " + shard + ": " + e.getMessage(), new IOException(e));
    }
  }
}
