package io.schemalog.workload.load;

import io.schemalog.workload.dataset.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request across all its attempts. Owned by one generator thread. */
final class Operation {
  /** The row index of a row that is not part of the loaded dataset. */
  static final int NO_ROW_INDEX = -1;

  final OperationKind kind;
  final Table table;

  /** The shard of the first key. */
  final int shard;

  final long[] ids;
  final int[] rowIndexes;
  final boolean onReplica;

  /** For each key, the revision that was known to be committed when the attempt was sent. */
  final int[] minRevisions;

  @Nullable ConnectionPool pool;

  /** The multi-shard read of which this is a {@link #createPart part}. */
  @Nullable Operation parent;

  int unfinishedPartCount;
  boolean hasFailedPart;
  long intendedNanos;

  /** When the wait for the next attempt's connection began. */
  long queuedNanos;

  long sentNanos;
  int routerIndex;
  int attemptCount;

  /** Bit i is set once the attempt has returned the row of key i. */
  int returnedKeyMask;

  long observedRevision;
  long observedColumnsHash;
  int lastErrorNumber;

  Operation(
      OperationKind kind, Table table, int shard, long[] ids, int[] rowIndexes, boolean onReplica) {
    this.kind = kind;
    this.table = table;
    this.shard = shard;
    this.ids = ids;
    this.rowIndexes = rowIndexes;
    this.onReplica = onReplica;
    this.minRevisions = new int[ids.length];
  }

  /** Returns the read of one key of this multi-shard read, which is on {@code keyShard}. */
  Operation createPart(int key, int keyShard) {
    Operation part =
        new Operation(
            kind.selectsAllColumns()
                ? OperationKind.READ_ALL_COLUMNS
                : OperationKind.READ_NAMED_COLUMNS,
            table,
            keyShard,
            new long[] {ids[key]},
            new int[] {rowIndexes[key]},
            onReplica);
    part.parent = this;
    part.intendedNanos = intendedNanos;
    return part;
  }

  CompletedOperation toCompleted(RequestOutcome outcome, long completedNanos) {
    return new CompletedOperation(
        kind,
        table.index(),
        shard,
        kind.isMultiShard() ? NO_ROW_INDEX : rowIndexes[0],
        onReplica,
        routerIndex,
        intendedNanos,
        sentNanos,
        completedNanos,
        outcome,
        observedRevision,
        observedColumnsHash,
        lastErrorNumber);
  }

  @Override
  public String toString() {
    return "%s of %s %s on shard %d%s"
        .formatted(kind, table.name(), Arrays.toString(ids), shard, onReplica ? " (replica)" : "");
  }
}
