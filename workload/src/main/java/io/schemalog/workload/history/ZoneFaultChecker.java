package io.schemalog.workload.history;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** During a zone's fault, each router that it has not struck writes to every shard. */
final class ZoneFaultChecker {
  /** A request that is sent sooner may precede the fault. */
  private static final long ONSET_NANOS = Duration.ofSeconds(1).toNanos();

  /** Fewer writes may all have been sent before the shard had recovered. */
  private static final int MIN_WRITE_COUNT = 10;

  private ZoneFaultChecker() {}

  static void check(History history, Measurements target) {
    for (Fault fault : history.faults) {
      if (fault.kind().strikesZone() && fault.node().isServer()) {
        history.operations.stream()
            .filter(operation ->
                operation.kind().isWrite()
                    && operation.shard() == fault.node().shard()
                    && operation.completedNanos() > fault.startNanos()
                    && operation.sentNanos() < fault.repairNanos()
                    && !hasStruckRouter(history, fault, operation.routerIndex()))
            .collect(Collectors.groupingBy(CompletedOperation::routerIndex))
            .forEach((router, writes) -> checkRouter(fault, router, writes, target));
      }
    }
  }

  private static void checkRouter(
      Fault fault, int router, List<CompletedOperation> writes, Measurements target) {
    long previousNanos = fault.startNanos();
    long longestGapNanos = 0;
    boolean hasWritten = false;
    for (CompletedOperation write :
        writes.stream()
            .filter(write ->
                write.outcome() == RequestOutcome.SUCCEEDED
                    && write.completedNanos() < fault.repairNanos())
            .sorted(Comparator.comparingLong(CompletedOperation::completedNanos))
            .toList()) {
      longestGapNanos = Math.max(longestGapNanos, write.completedNanos() - previousNanos);
      previousNanos = write.completedNanos();
      hasWritten |= write.sentNanos() > fault.startNanos() + ONSET_NANOS;
    }
    longestGapNanos = Math.max(longestGapNanos, fault.repairNanos() - previousNanos);
    target
        .getHistogram("longest time without a write during " + fault.kind())
        .recordValue(longestGapNanos / 1000);
    if (!hasWritten && writes.size() >= MIN_WRITE_COUNT) {
      target
          .getViolations()
          .add(
              ViolationKind.NO_PROGRESS,
              "none of %d writes through %s succeeded during %s"
                  .formatted(writes.size(), NodeName.router(router), fault));
    }
  }

  private static boolean hasStruckRouter(History history, Fault fault, int router) {
    return history.faults.stream()
        .anyMatch(other ->
            other.startNanos() == fault.startNanos()
                && !other.node().isServer()
                && other.node().number() == router);
  }
}
