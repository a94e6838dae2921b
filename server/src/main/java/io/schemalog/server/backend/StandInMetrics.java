package io.schemalog.server.backend;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.query.StandInExecutor;

/** The metrics of rows and queries. Their callbacks run on the server's event loop. */
final class StandInMetrics {
  private StandInMetrics() {}

  static void register(MetricRegistry registry, ServerContext context, StandInExecutor queries) {
    registry.addGauge(
        "server_stored_bytes",
        "What tables, rows and indexes count against their limit.",
        () -> (double) context.rows().getBudget().getUsedBytes());
    registry.addGauge(
        "server_storage_limit_bytes",
        "The limit beyond which writes fail with error 1114.",
        () -> (double) context.rows().getBudget().getLimitBytes());
    registry.addGauge(
        "server_snapshot_bytes",
        "The replaced rows that open snapshots retain.",
        () -> (double) context.rows().getSnapshotBytes());
    registry.addGauge(
        "server_sliced_tasks",
        "Scans, validations, builds and reclamations in progress.",
        () -> context.slices().taskCount());
    registry.addGauge(
        "server_open_transactions", "Open transactions.", queries::getOpenTransactionCount);
  }
}
