package io.schemalog.workload.history;

import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides exactly, in O(n log n), whether each row's revision behaved as a linearizable counter.
 * Linearizability is local, so checking each row checks the whole history.
 *
 * <p>The k-th increment must take effect after every primary read of a revision below k was sent,
 * and before every read of k or more completed. Both bounds grow with k, so a linearization exists
 * if and only if those windows can be matched with increments whose own intervals intersect them,
 * and matching by earliest completion finds such a matching if there is one. An increment with an
 * unknown outcome never completes and may stay unmatched. A replica read may be stale, so it gives
 * only the second bound. A read of a state that is not known to be committed gives only the first,
 * and must not exceed the increments that were sent before it completed.
 */
final class LinearizabilityChecker {
  private LinearizabilityChecker() {}

  static void check(
      History history, FinalState state, int writableTableCount, Measurements target) {
    Map<Integer, List<CompletedOperation>> operationsByRow =
        history.operations.stream()
            .filter(operation ->
                operation.rowIndex() >= 0 && operation.tableIndex() < writableTableCount)
            .filter(operation -> operation.outcome().mayHaveTakenEffect())
            .collect(Collectors.groupingBy(CompletedOperation::rowIndex));
    operationsByRow.forEach((rowIndex, operations) -> {
      findViolation(operations, state.revisions()[rowIndex], history::showsCommittedState)
          .ifPresent(
              evidence -> target.getViolations().add(ViolationKind.NOT_LINEARIZABLE, evidence));
      target.addToCounter("operations checked for linearizability", operations.size());
    });
  }

  /** The row starts at revision 0, and has {@code finalRevision} after all {@code operations}. */
  static Optional<String> findViolation(List<CompletedOperation> operations, long finalRevision) {
    return findViolation(operations, finalRevision, _ -> true);
  }

  static Optional<String> findViolation(
      List<CompletedOperation> operations,
      long finalRevision,
      Predicate<CompletedOperation> showsCommittedState) {
    List<CompletedOperation> increments =
        operations.stream()
            .filter(operation -> operation.kind().isIncrement())
            .sorted(Comparator.comparingLong(CompletedOperation::sentNanos))
            .toList();
    if (finalRevision < 0 || finalRevision > increments.size()) {
      return Optional.of(
          "final revision "
              + finalRevision
              + " after only "
              + increments.size()
              + " increments on the row of "
              + operations.getFirst());
    }
    int revisionCount = (int) finalRevision;
    // Index k holds the bounds of the increment from revision k to k + 1.
    long[] earliestNanos = new long[revisionCount + 1];
    long[] latestNanos = new long[revisionCount + 1];
    Arrays.fill(earliestNanos, Long.MIN_VALUE);
    Arrays.fill(latestNanos, Long.MAX_VALUE);
    Set<Long> overwrittenRevisions = new HashSet<>();
    for (CompletedOperation operation : operations) {
      if (operation.kind() == OperationKind.UPDATE
          || operation.outcome() != RequestOutcome.SUCCEEDED) {
        continue;
      }
      if (!showsCommittedState.test(operation)) {
        long revision = operation.revision();
        if (revision < 0
            || revision > (operation.onReplica() ? finalRevision : increments.size())
            || (revision > 0
                && increments.get((int) revision - 1).sentNanos() > operation.completedNanos())) {
          return Optional.of(
              "no increments that were sent, and kept on replicas, explain " + operation);
        }
        if (!operation.onReplica()) {
          int next = (int) Math.min(revision, finalRevision);
          earliestNanos[next] = Math.max(earliestNanos[next], operation.sentNanos());
        }
        continue;
      }
      boolean transaction = operation.kind() == OperationKind.TRANSACTION;
      long resultingRevision = operation.revision() + (transaction ? 1 : 0);
      if (operation.revision() < 0 || resultingRevision > finalRevision) {
        return Optional.of("the final revision " + finalRevision + " is behind " + operation);
      }
      if (transaction && !overwrittenRevisions.add(operation.revision())) {
        return Optional.of("two transactions overwrote the revision of " + operation);
      }
      if (!operation.onReplica()) {
        int next = (int) operation.revision();
        earliestNanos[next] = Math.max(earliestNanos[next], operation.sentNanos());
      }
      if (resultingRevision > 0) {
        int last = (int) resultingRevision - 1;
        latestNanos[last] = Math.min(latestNanos[last], operation.completedNanos());
      }
    }
    for (int revision = 1; revision <= revisionCount; revision++) {
      earliestNanos[revision] = Math.max(earliestNanos[revision], earliestNanos[revision - 1]);
      latestNanos[revisionCount - revision] =
          Math.min(
              latestNanos[revisionCount - revision], latestNanos[revisionCount - revision + 1]);
    }
    return matchIncrements(increments, earliestNanos, latestNanos, revisionCount);
  }

  private static Optional<String> matchIncrements(
      List<CompletedOperation> increments,
      long[] earliestNanos,
      long[] latestNanos,
      int revisionCount) {
    PriorityQueue<CompletedOperation> candidates =
        new PriorityQueue<>(Comparator.comparingLong(LinearizabilityChecker::getDeadline));
    int sentCount = 0;
    for (int revision = 0; revision < revisionCount; revision++) {
      while (sentCount < increments.size()
          && increments.get(sentCount).sentNanos() <= latestNanos[revision]) {
        candidates.add(increments.get(sentCount++));
      }
      CompletedOperation increment = candidates.poll();
      if (increment == null) {
        return Optional.of(
            "revision "
                + (revision + 1)
                + " was read before as many increments were sent, on the row of "
                + increments.getFirst());
      }
      if (Math.min(latestNanos[revision], getDeadline(increment)) < earliestNanos[revision]) {
        return Optional.of(
            "a read sent at %d saw revision %d or less, although the next was read by %d or written by %s"
                .formatted(earliestNanos[revision], revision, latestNanos[revision], increment));
      }
    }
    return Stream.concat(candidates.stream(), increments.stream().skip(sentCount))
        .filter(increment -> increment.outcome() == RequestOutcome.SUCCEEDED)
        .findFirst()
        .map(increment ->
            "an acknowledged increment is lost: the final revision is "
                + revisionCount
                + " on the row of "
                + increment);
  }

  private static long getDeadline(CompletedOperation increment) {
    return increment.outcome() == RequestOutcome.SUCCEEDED
        ? increment.completedNanos()
        : Long.MAX_VALUE;
  }
}
