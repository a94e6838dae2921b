package io.schemalog.router.merge;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sorts combined groups, of which it keeps only as many as the client can get. */
final class RowSorter implements RowSource {
  private record Entry(byte[] @Nullable [] row, @Nullable Object[] keys, long number) {}

  private final RowSource input;
  private final KeyOrder order;
  private final long maxRowCount;
  private final MergeMemory memory;
  private final NavigableSet<Entry> entries;
  private long readCount;
  private boolean isSorted;

  RowSorter(RowSource input, KeyOrder order, long maxRowCount, MergeMemory memory) {
    this.input = input;
    this.order = order;
    this.maxRowCount = maxRowCount;
    this.memory = memory;
    this.entries =
        new TreeSet<>(Comparator.comparing(Entry::keys, order).thenComparingLong(Entry::number));
  }

  @Override
  public byte @Nullable [] @Nullable [] readRow() {
    while (!isSorted) {
      byte[] @Nullable [] row = input.readRow();
      if (row != null) {
        memory.reserve(MergeMemory.estimateBytes(row), "sorting the groups of several shards");
        entries.add(new Entry(row, order.readKeys(row), readCount++));
        if (entries.size() > maxRowCount) {
          memory.release(MergeMemory.estimateBytes(entries.removeLast().row));
        }
      } else if (input.isExhausted()) {
        isSorted = true;
      } else {
        return null;
      }
    }
    Entry least = entries.pollFirst();
    if (least == null) {
      return null;
    }
    memory.release(MergeMemory.estimateBytes(least.row));
    return least.row;
  }

  @Override
  public boolean isExhausted() {
    return isSorted && entries.isEmpty();
  }
}
