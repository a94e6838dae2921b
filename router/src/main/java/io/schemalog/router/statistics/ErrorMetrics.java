package io.schemalog.router.statistics;

import io.schemalog.catalog.SqlError;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.statistics.ErrorCause;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts every error that a client of the router gets. Thread-safe. */
final class ErrorMetrics {
  /** Clients choose the names of tables that do not exist, and so could add series without end. */
  static final int MAX_TABLE_SERIES = 1000;

  static final String OTHER_TABLES = "(other tables)";

  private final Map<String, LongAdder> byError = new ConcurrentHashMap<>();
  private final Map<List<String>, LongAdder> byTableAndError = new ConcurrentHashMap<>();

  ErrorMetrics() {
    // Prometheus sees no increase in a series' first sample.
    for (SqlError error : SqlError.values()) {
      byError.put(ErrorCause.getErrorName(error.number()), new LongAdder());
    }
  }

  void register(MetricRegistry registry) {
    registry.addCounter(
        "router_errors", "Errors that clients got.", "error", () -> new HashMap<>(byError));
    registry.addCounter(
        "router_table_errors",
        "Those errors, for each table that their statement names.",
        List.of("table", "error"),
        () -> new HashMap<>(byTableAndError));
  }

  void countError(int number, List<String> tables) {
    String error = ErrorCause.getErrorName(number);
    byError.computeIfAbsent(error, _ -> new LongAdder()).increment();
    for (String table : tables) {
      List<String> key = List.of(table, error);
      if (byTableAndError.size() >= MAX_TABLE_SERIES && !byTableAndError.containsKey(key)) {
        key = List.of(OTHER_TABLES, error);
      }
      byTableAndError.computeIfAbsent(key, _ -> new LongAdder()).increment();
    }
  }
}
