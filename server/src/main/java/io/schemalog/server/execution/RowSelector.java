package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.plan.Evaluator;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.SortOrder;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the rows that a plan's conditions select, and hands them on in the plan's order. */
final class RowSelector {
  /** A row counts once more against the budget for each this many bytes of its plan. */
  private static final int PLAN_BYTES_PER_ROW_COST = 256;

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
        byteCount +=
            switch (key) {
              case String text -> text.length();
              case byte[] bytes -> bytes.length;
              case null, default -> Long.BYTES;
            };
      }
      return byteCount;
    }
  }

  private final Evaluator evaluator;
  private final AccessPath path;
  private final RowScanner scanner;
  private final SortOrder order;
  private final long neededRowCount;
  private final int rowCost;
  private final EncodedRow row = new EncodedRow();

  /** Null if the scan is already in order. A tree spreads the cost of sorting over the slices. */
  private final @Nullable TreeSet<SortedRow> sortBuffer;

  private long sortedRowCount;
  private long sortBufferBytes;

  /** A sort keeps only the first {@code neededRowCount} rows. */
  RowSelector(CompiledPlan compiled, Evaluator evaluator, TableReader table, long neededRowCount) {
    this.evaluator = evaluator;
    this.neededRowCount = neededRowCount;
    this.rowCost = 1 + compiled.bytes().length / PLAN_BYTES_PER_ROW_COST;
    this.path = new AccessPlanner(compiled, evaluator).choosePath(table);
    this.order = new SortOrder(compiled.selection().order());
    boolean ordered = path.isOrderedBy(order.keys());
    boolean descending = ordered && !order.keys().isEmpty() && order.keys().getFirst().descending();
    this.scanner = new RowScanner(table, path, descending);
    this.sortBuffer =
        ordered
            ? null
            : new TreeSet<>(
                Comparator.comparing(SortedRow::sortKeys, order)
                    .thenComparingLong(SortedRow::sequence));
  }

  /** Processes at most {@code rowBudget} rows, and returns whether the selection is finished. */
  boolean feedRows(Sink sink, int rowBudget) {
    for (long cost = 0; !sink.isFull(); cost += rowCost) {
      boolean scanning = scanner.hasNext();
      if (!scanning && (sortBuffer == null || sortBuffer.isEmpty())) {
        break;
      } else if (cost >= rowBudget) {
        return false;
      } else if (scanning) {
        scanRow(sink);
      } else {
        sink.acceptRow(requireNonNull(sortBuffer).removeFirst().stored());
      }
    }
    return true;
  }

  private void scanRow(Sink sink) {
    StoredRow stored = scanner.readNext();
    if (stored == null || !evaluator.matchesAll(path.filter(), row.reset(stored.row()))) {
      return;
    }
    if (sortBuffer == null) {
      sink.acceptRow(stored);
      return;
    }
    SortedRow sorted = new SortedRow(order.evaluateKeys(evaluator, row), sortedRowCount++, stored);
    sortBuffer.add(sorted);
    sortBufferBytes += sorted.estimateBytes();
    if (sortBuffer.size() > neededRowCount) {
      sortBufferBytes -= sortBuffer.removeLast().estimateBytes();
    }
    ResultRows.checkSize(sortBufferBytes);
  }
}
