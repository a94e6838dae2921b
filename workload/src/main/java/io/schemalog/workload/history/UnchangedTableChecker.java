package io.schemalog.workload.history;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Guarantee 5: a query on a table that never changed is never refused for a schema mismatch, and
 * does not wait for a change on its shard. The bound only detects blocking; the benchmarks compare
 * the latency distributions.
 */
final class UnchangedTableChecker {
  private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Time for reconnecting and draining queues after a fault has ended. */
  private static final long FAULT_MARGIN_NANOS = Duration.ofSeconds(3).toNanos();

  private UnchangedTableChecker() {}

  static void check(
      History history,
      FinalState state,
      Dataset dataset,
      List<IndexFloor> savedFloors,
      boolean faultsRecorded,
      Measurements target) {
    Set<String> changedTables =
        state.histories().values().stream()
            .flatMap(List::stream)
            .filter(item -> !item.ddl().startsWith("CREATE TABLE"))
            .map(HistoryItem::table)
            .collect(Collectors.toSet());
    long checkedCount = 0;
    for (CompletedOperation operation : history.operations) {
      if (changedTables.contains(dataset.getTables().get(operation.tableIndex()).name())) {
        continue;
      }
      checkedCount++;
      if (operation.lastErrorNumber() == SqlError.SCHEMA_MISMATCH.number()) {
        target
            .getViolations()
            .add(ViolationKind.BLOCKED_QUERY, "refused for a schema mismatch: " + operation);
      } else if (faultsRecorded
          && operation.completedNanos() - operation.sentNanos() > MAX_LATENCY_NANOS
          && savedFloors
              .get(operation.shard())
              .risesBetween(operation.sentNanos(), operation.completedNanos() + MAX_LATENCY_NANOS)
          && history.faults.stream().noneMatch(fault -> explainsDelay(fault, operation))) {
        target
            .getViolations()
            .add(
                ViolationKind.BLOCKED_QUERY,
                "waited during a schema change, without a fault: " + operation);
      }
    }
    target.addToCounter("requests on unchanged tables checked", checkedCount);
  }

  private static boolean explainsDelay(Fault fault, CompletedOperation operation) {
    return fault.kind() != FaultKind.DELAY_REPLICAS
        && (operation.kind().isMultiShard() || fault.affectsShard(operation.shard()))
        && fault.startNanos() <= operation.completedNanos()
        && operation.sentNanos() <= fault.endNanos() + FAULT_MARGIN_NANOS;
  }
}
