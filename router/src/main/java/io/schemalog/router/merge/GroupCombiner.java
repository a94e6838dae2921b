package io.schemalog.router.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.sql.merge.MergePlan.Grouping;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines adjacent rows with equal keys. The first gives the values that are no aggregates. */
final class GroupCombiner implements RowSource {
  private final Layout layout;
  private final ShardMerge input;
  private final KeyOrder order;
  private final List<Accumulator> accumulators;

  /** -1 with {@code GROUP BY}. */
  private final int rowCountIndex;

  private byte @Nullable [] @Nullable [] firstRow;
  private @Nullable Object[] keys = {};
  private boolean isExhausted;

  /** {@code order} is that of the group's keys, with which those of {@code input} begin. */
  GroupCombiner(
      Layout layout, ShardMerge input, KeyOrder order, Grouping grouping, MergeMemory memory) {
    this.layout = layout;
    this.input = input;
    this.order = order;
    this.accumulators =
        grouping.aggregates().stream()
            .map(aggregate -> Accumulator.create(layout, aggregate, memory))
            .toList();
    this.rowCountIndex = layout.findIndex(grouping.rowCount());
  }

  @Override
  public byte @Nullable [] @Nullable [] readRow() {
    for (byte[] @Nullable [] row; (row = input.readRow()) != null; ) {
      byte[] @Nullable [] finished =
          firstRow != null && order.compare(keys, input.getLastKeys()) != 0 ? finishGroup() : null;
      if (firstRow == null || isEmptyShard(firstRow)) {
        firstRow = row;
        keys = input.getLastKeys();
      }
      for (Accumulator accumulator : accumulators) {
        accumulator.addRow(row);
      }
      if (finished != null) {
        return finished;
      }
    }
    if (isExhausted || !input.isExhausted()) {
      return null;
    }
    isExhausted = true;
    return firstRow != null || rowCountIndex >= 0 ? finishGroup() : null;
  }

  @Override
  public boolean isExhausted() {
    return isExhausted;
  }

  private byte[] @Nullable [] finishGroup() {
    byte[] @Nullable [] result =
        firstRow == null ? new byte[layout.getFieldCount()][] : firstRow.clone();
    for (Accumulator accumulator : accumulators) {
      accumulator.finishGroup(result);
    }
    firstRow = null;
    return result;
  }

  private boolean isEmptyShard(byte[] @Nullable [] row) {
    return rowCountIndex >= 0
        && layout
                .protocol
                .decodeNumber(layout.getColumn(rowCountIndex), requireNonNull(row[rowCountIndex]))
                .longValue()
            == 0;
  }
}
