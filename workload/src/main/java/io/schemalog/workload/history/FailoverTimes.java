package io.schemalog.workload.history;

import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.result.Measurements;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Measures how long a shard took no writes after it lost its primary, and what clients saw. */
final class FailoverTimes {
  private static final Set<FaultKind> PRIMARY_LOSSES =
      EnumSet.of(
          FaultKind.KILL_PRIMARY,
          FaultKind.PAUSE_PRIMARY,
          FaultKind.STOP_PRIMARY,
          FaultKind.MYSQL_FAILOVER,
          FaultKind.MYSQL_SWITCHOVER,
          FaultKind.MYSQL_PAUSED_FAILOVER);

  /** A signal takes this long to arrive, and a write that is sent sooner may still be served. */
  private static final long SIGNAL_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private FailoverTimes() {}

  static void record(History history, Measurements target) {
    for (Fault fault : history.faults) {
      target.addToCounter("faults", 1);
      target.addToCounter("faults: " + fault.kind(), 1);
      if (PRIMARY_LOSSES.contains(fault.kind()) && !overlapsRouterFault(fault, history)) {
        recordFailover(fault, history, target);
      }
    }
  }

  private static void recordFailover(Fault fault, History history, Measurements target) {
    List<CompletedOperation> operations =
        history.operations.stream()
            .filter(operation ->
                operation.shard() == fault.node().shard()
                    && operation.kind() != OperationKind.TRANSACTION)
            .filter(operation ->
                operation.completedNanos() > fault.startNanos()
                    && operation.intendedNanos() < fault.endNanos())
            .filter(operation -> !operation.kind().isMultiShard())
            .toList();
    operations.stream()
        .filter(operation ->
            operation.kind().isWrite() && operation.outcome() == RequestOutcome.SUCCEEDED)
        .filter(operation -> operation.sentNanos() > fault.startNanos() + SIGNAL_DELAY_NANOS)
        .mapToLong(CompletedOperation::completedNanos)
        .min()
        .ifPresent(nanos ->
            target
                .getHistogram("writes resume after " + fault.kind())
                .recordValue((nanos - fault.startNanos()) / 1000));
    target.addToCounter(
        "autocommit statements with an error during " + fault.kind(),
        operations.stream()
            .filter(operation ->
                operation.lastErrorNumber() != 0 || operation.outcome() != RequestOutcome.SUCCEEDED)
            .count());
  }

  private static boolean overlapsRouterFault(Fault fault, History history) {
    return history.faults.stream()
        .anyMatch(other ->
            !other.node().isServer()
                && other.startNanos() < fault.endNanos()
                && fault.startNanos() < other.endNanos());
  }
}
