package io.schemalog.router.merge;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies {@code DISTINCT} to combined groups, which are not sorted by what is selected. */
final class DuplicateFilter implements RowSource {
  private final RowSource input;
  private final KeyOrder order;
  private final MergeMemory memory;
  private final Set<@Nullable Object[]> seenKeys;

  DuplicateFilter(RowSource input, KeyOrder order, MergeMemory memory) {
    this.input = input;
    this.order = order;
    this.memory = memory;
    this.seenKeys = new TreeSet<>(order);
  }

  @Override
  public byte @Nullable [] @Nullable [] readRow() {
    for (byte[] @Nullable [] row; (row = input.readRow()) != null; ) {
      if (seenKeys.add(order.readKeys(row))) {
        memory.reserve(MergeMemory.estimateBytes(row), "DISTINCT of the groups of several shards");
        return row;
      }
    }
    return null;
  }

  @Override
  public boolean isExhausted() {
    return input.isExhausted();
  }
}
