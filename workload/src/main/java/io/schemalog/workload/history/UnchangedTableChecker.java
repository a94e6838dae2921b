package io.schemalog.workload.history;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * Guarantee 5: a query on a table that never changed is never refused for a schema mismatch, and
 * does not wait for a change on its shard. The bound only detects blocking; the benchmarks compare
 * the latency distributions.
 */
final class UnchangedTableChecker {
  private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int BASELINE_FACTOR = 4;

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
    List<CompletedOperation> operations =
        history.operations.stream()
            .filter(operation ->
                !changedTables.contains(dataset.getTables().get(operation.tableIndex()).name()))
            .toList();
    operations.stream()
        .filter(operation -> operation.lastErrorNumber() == SqlError.SCHEMA_MISMATCH.number())
        .forEach(operation ->
            target
                .getViolations()
                .add(ViolationKind.BLOCKED_QUERY, "refused for a schema mismatch: " + operation));
    if (faultsRecorded) {
      checkLatencies(operations, history, savedFloors, target.getViolations());
    }
    target.addToCounter("requests on unchanged tables checked", operations.size());
  }

  /** An overloaded machine delays requests far from any change too, which raises the bound. */
  private static void checkLatencies(
      List<CompletedOperation> operations,
      History history,
      List<IndexFloor> savedFloors,
      Violations violations) {
    Map<Boolean, List<CompletedOperation>> byOverlapWithChange =
        operations.stream()
            .filter(operation ->
                history.faults.stream().noneMatch(fault -> explainsDelay(fault, operation)))
            .collect(
                Collectors.partitioningBy(operation ->
                    savedFloors
                        .get(operation.shard())
                        .risesBetween(
                            operation.sentNanos(),
                            operation.completedNanos() + MAX_LATENCY_NANOS)));
    Histogram baseline = new Histogram(2);
    requireNonNull(byOverlapWithChange.get(false))
        .forEach(
            operation -> baseline.recordValue(operation.completedNanos() - operation.sentNanos()));
    long maxLatencyNanos =
        Math.max(MAX_LATENCY_NANOS, BASELINE_FACTOR * baseline.getValueAtPercentile(99));
    for (CompletedOperation operation : requireNonNull(byOverlapWithChange.get(true))) {
      if (operation.completedNanos() - operation.sentNanos() > maxLatencyNanos) {
        violations.add(
            ViolationKind.BLOCKED_QUERY,
            "waited during a schema change, without a fault: " + operation);
      }
    }
  }

  private static boolean explainsDelay(Fault fault, CompletedOperation operation) {
    return fault.kind() != FaultKind.DELAY_REPLICAS
        && (operation.kind().isMultiShard() || fault.affectsShard(operation.shard()))
        && fault.startNanos() <= operation.completedNanos()
        && operation.sentNanos() <= fault.endNanos() + FAULT_MARGIN_NANOS;
  }
}
