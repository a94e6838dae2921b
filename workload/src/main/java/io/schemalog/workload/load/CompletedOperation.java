package io.schemalog.workload.load;

import io.schemalog.client.ResultRow;
import java.util.List;

/**
 * A request as its client saw it. Times are from {@link System#nanoTime}.
 *
 * @param rowIndex see {@link Dataset#getRowIndex}; negative for an inserted row and for several
 *     rows
 * @param sentNanos when the last attempt was sent; the earlier ones were reported to have no effect
 * @param revision the revision that a read or a transaction saw
 * @param columnsHash the {@link #hashColumnNames} of a read's columns
 * @param lastErrorNumber the number of the last error that any attempt received, or 0
 */
public record CompletedOperation(
    OperationKind kind,
    int tableIndex,
    int shard,
    int rowIndex,
    boolean onReplica,
    int routerIndex,
    long intendedNanos,
    long sentNanos,
    long completedNanos,
    RequestOutcome outcome,
    long revision,
    long columnsHash,
    int lastErrorNumber) {

  /** Returns a hash of the names and their order. */
  public static long hashColumnNames(List<String> names) {
    return names.stream()
        .mapToLong(ResultRow::hashName)
        .reduce(0, CompletedOperation::appendNameHash);
  }

  static long appendNameHash(long columnsHash, long nameHash) {
    return columnsHash * 1_000_003 + nameHash;
  }
}
