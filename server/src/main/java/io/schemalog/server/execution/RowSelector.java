package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.SortOrder;
import io.schemalog.plan.WorkMeter;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the rows that a plan's conditions select, and hands them on in the plan's order. */
final class RowSelector {
  /** Copying is this much faster than processing characters. */
  private static final int COPIED_BYTES_PER_WORK_UNIT = 2;

  /** An insertion compares a row's sort keys with those of several buffered rows. */
  private static final int COMPARISONS_PER_INSERTION = 8;

  /** Receives the selected rows. */
  interface Sink {
    /** Returns whether no further row is needed. */
    boolean isFull();

    void acceptRow(StoredRow stored);
  }

  /** A buffered row. The sequence number keeps rows with equal sort keys in scan order. */
  private record SortedRow(@Nullable Object[] sortKeys, long sequence, StoredRow stored) {
    long estimateBytes() {
      long byteCount = (long) stored.row().length + ResultRows.BUFFERED_ROW_OVERHEAD;
      for (Object key : sortKeys) {
        byteCount += WorkMeter.measureValue(key);
      }
      return byteCount;
    }
  }

  private final CompiledPlan compiled;
  private final Evaluator evaluator;
  private final AccessPath path;
  private final RowScanner scanner;
  private final SortOrder order;
  private final boolean isDescending;
  private final long neededRowCount;
  private final EncodedRow row;

  /** Null if the scan is already in order. A tree spreads the cost of sorting over the slices. */
  private final @Nullable TreeSet<SortedRow> sortBuffer;

  private long sortedRowCount;
  private long sortBufferBytes;
  private long suspendedRowBytes;
  private long selectedRowCount;
  private byte @Nullable [] lastSelectedRow;
  private boolean reachedLimit;

  /** A sort keeps only the first {@code neededRowCount} rows. */
  RowSelector(CompiledPlan compiled, Evaluator evaluator, TableReader table, long neededRowCount) {
    this.compiled = compiled;
    this.evaluator = evaluator;
    this.neededRowCount = neededRowCount;
    this.row = new EncodedRow(evaluator.getMeter());
    this.path = new AccessPlanner(compiled, evaluator).choosePath(table);
    this.order = new SortOrder(compiled.selection().order(), evaluator);
    boolean ordered = path.isOrderedBy(order.keys());
    this.isDescending = ordered && !order.keys().isEmpty() && order.keys().getFirst().descending();
    this.scanner = new RowScanner(table, path, isDescending);
    this.sortBuffer =
        ordered
            ? null
            : new TreeSet<>(
                Comparator.comparing(SortedRow::sortKeys, order)
                    .thenComparingLong(SortedRow::sequence));
  }

  /** Processes at most {@code rowBudget} rows, and returns whether the selection is finished. */
  boolean feedRows(Sink sink, int rowBudget) {
    for (int count = 0; !sink.isFull(); count++) {
      boolean scanning = scanner.hasNext();
      if (!scanning && (sortBuffer == null || sortBuffer.isEmpty())) {
        break;
      } else if (count >= rowBudget) {
        return false;
      } else if (scanning) {
        scanRow(sink);
      } else {
        SortedRow first = requireNonNull(sortBuffer).removeFirst();
        releaseRow(first);
        addCopyWork(first.stored());
        selectRow(sink, first.stored());
      }
    }
    reachedLimit = sink.isFull();
    return true;
  }

  /** Implements {@link Execution#createPredicate} for the finished selection. */
  @Nullable RowPredicate createPredicate(byte[] parameters) {
    boolean foundEveryKey =
        path.index().isUnique() && path.isWholeKey() && selectedRowCount == path.ranges().size();
    if (foundEveryKey || (reachedLimit && lastSelectedRow == null)) {
      return null;
    }
    byte[] usedParameters =
        compiled.plan() instanceof Plan.Update
            ? RowPredicate.encodeUsedParameters(evaluator.getParameters(), compiled.selection())
            : parameters;
    return new RowPredicate(
        compiled, usedParameters, reachedLimit ? lastSelectedRow : null, path, isDescending);
  }

  private void selectRow(Sink sink, StoredRow stored) {
    selectedRowCount++;
    lastSelectedRow = stored.row();
    sink.acceptRow(stored);
  }

  /** Implements {@link Execution#suspend}. */
  void suspend() {
    row.clear();
    evaluator.getMemory().release(suspendedRowBytes);
    suspendedRowBytes =
        (long) scanner.prefetchRow() + (lastSelectedRow == null ? 0 : lastSelectedRow.length);
    evaluator.getMemory().reserve(suspendedRowBytes);
  }

  private void scanRow(Sink sink) {
    StoredRow stored = scanner.readNext();
    if (stored == null) {
      return;
    }
    addCopyWork(stored);
    if (!evaluator.matchesAll(path.filter(), row.reset(stored.row()))) {
      return;
    }
    if (sortBuffer == null) {
      selectRow(sink, stored);
      return;
    }
    SortedRow sorted = new SortedRow(order.evaluateKeys(row), sortedRowCount++, stored);
    long byteCount = sorted.estimateBytes();
    evaluator.getMeter().addWork(COMPARISONS_PER_INSERTION * (byteCount - stored.row().length));
    sortBuffer.add(sorted);
    sortBufferBytes += byteCount;
    if (sortBuffer.size() > neededRowCount) {
      long removedBytes = sortBuffer.removeLast().estimateBytes();
      sortBufferBytes -= removedBytes;
      byteCount -= removedBytes;
    }
    ResultRows.checkSize(sortBufferBytes, evaluator.getMemory());
    evaluator.getMemory().chargeRetainedValues(byteCount);
  }

  private void releaseRow(SortedRow sorted) {
    evaluator.getMemory().chargeRetainedValues(-sorted.estimateBytes());
  }

  private void addCopyWork(StoredRow stored) {
    evaluator.getMeter().addWork(stored.row().length / COPIED_BYTES_PER_WORK_UNIT);
  }
}
