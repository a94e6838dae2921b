package io.schemalog.router.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.util.Objects.requireNonNull;

import io.schemalog.router.merge.ResultColumn.Family;
import io.schemalog.sql.merge.MergePlan.Aggregate;
import io.schemalog.sql.merge.MergePlan.Function;
import io.schemalog.sql.merge.MergePlan.RowKey;
import io.schemalog.sql.merge.MergePlan.SortKey;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the partial values of one aggregate, for one group after another. */
abstract sealed class Accumulator {
  final Layout layout;
  final int valueIndex;
  final int preciseIndex;

  private Accumulator(Layout layout, Aggregate aggregate) {
    this.layout = layout;
    this.valueIndex = layout.getIndex(aggregate.value());
    this.preciseIndex = layout.findIndex(aggregate.precise());
  }

  static Accumulator create(Layout layout, Aggregate aggregate, MergeMemory memory) {
    Accumulator accumulator =
        switch (aggregate.function()) {
          case COUNT, SUM -> new Sum(layout, aggregate);
          case AVG -> new Average(layout, aggregate);
          case MIN, MAX -> new Extremum(layout, aggregate);
          case BIT_AND, BIT_OR, BIT_XOR -> new Bits(layout, aggregate);
        };
    return aggregate.distinctKeys().isEmpty()
        ? accumulator
        : new Distinct(layout, aggregate, accumulator, memory);
  }

  abstract void addRow(byte[] @Nullable [] row);

  /** Stores the group's value in {@code result}, and begins the next group. */
  abstract void finishGroup(byte[] @Nullable [] result);

  final void storeNumber(byte[] @Nullable [] row, int index, @Nullable Number number) {
    row[index] =
        number == null ? null : layout.protocol.encodeNumber(layout.getColumn(index), number);
  }

  private static final class Sum extends Accumulator {
    private final @Nullable Number emptyTotal;
    private @Nullable Number total;

    Sum(Layout layout, Aggregate aggregate) {
      super(layout, aggregate);
      emptyTotal = aggregate.function() == Function.COUNT ? (Number) 0L : null;
      total = emptyTotal;
    }

    @Override
    void addRow(byte[] @Nullable [] row) {
      int index = preciseIndex < 0 ? valueIndex : preciseIndex;
      byte[] value = row[index];
      if (value != null) {
        Number added = layout.protocol.decodeNumber(layout.getColumn(index), value);
        total = total == null ? added : add(total, added);
      }
    }

    @Override
    void finishGroup(byte[] @Nullable [] result) {
      Number sum = takeTotal();
      storeNumber(result, valueIndex, sum);
      if (preciseIndex >= 0) {
        storeNumber(result, preciseIndex, sum);
      }
    }

    @Nullable Number takeTotal() {
      Number sum = total;
      total = emptyTotal;
      return sum;
    }

    private static Number add(Number first, Number second) {
      if (first instanceof Long count && second instanceof Long other) {
        return Math.addExact(count, other);
      } else if (first instanceof Double) {
        return first.doubleValue() + second.doubleValue();
      }
      return Protocol.toDecimal(first).add(Protocol.toDecimal(second));
    }
  }

  private static final class Average extends Accumulator {
    /** MySQL truncates a quotient to whole words of this many digits, and then rounds that. */
    private static final int WORD_DIGITS = 9;

    private final Sum sum;
    private final Sum count;

    Average(Layout layout, Aggregate aggregate) {
      super(layout, aggregate);
      sum = new Sum(layout, aggregate.inputs().getFirst());
      count = new Sum(layout, aggregate.inputs().getLast());
    }

    @Override
    void addRow(byte[] @Nullable [] row) {
      sum.addRow(row);
      count.addRow(row);
    }

    @Override
    void finishGroup(byte[] @Nullable [] result) {
      Number total = sum.takeTotal();
      long divisor = requireNonNull(count.takeTotal()).longValue();
      Number average = null;
      if (total instanceof Double approximate) {
        average = approximate / divisor;
      } else if (total != null) {
        int scale = Math.ceilDiv(layout.getColumn(valueIndex).scale(), WORD_DIGITS) * WORD_DIGITS;
        average =
            Protocol.toDecimal(total).divide(BigDecimal.valueOf(divisor), scale, RoundingMode.DOWN);
      }
      storeNumber(result, valueIndex, average);
    }
  }

  private static final class Extremum extends Accumulator {
    private final KeyOrder order;

    /** The fields that belong to the value. */
    private final int[] indexes;

    private byte @Nullable [] @Nullable [] bestRow;
    private @Nullable Object[] bestKeys = {};

    Extremum(Layout layout, Aggregate aggregate) {
      super(layout, aggregate);
      RowKey key = requireNonNull(aggregate.key());
      order = new KeyOrder(layout, List.of(new SortKey(key, aggregate.function() == Function.MAX)));
      indexes =
          Stream.of(
                  valueIndex,
                  preciseIndex,
                  layout.getIndex(key.value()),
                  layout.findIndex(key.weight()),
                  layout.findIndex(key.padding()))
              .mapToInt(Integer::intValue)
              .filter(index -> index >= 0)
              .toArray();
      if (layout.getColumn(valueIndex).getFamily() == Family.OTHER) {
        throw createRefusal(aggregate.function() + " of BIT, JSON or geometries");
      }
    }

    @Override
    void addRow(byte[] @Nullable [] row) {
      if (row[valueIndex] != null) {
        @Nullable Object[] keys = order.readKeys(row);
        if (bestRow == null || order.compare(keys, bestKeys) < 0) {
          bestRow = row;
          bestKeys = keys;
        }
      }
    }

    @Override
    void finishGroup(byte[] @Nullable [] result) {
      for (int index : indexes) {
        result[index] = bestRow == null ? null : bestRow[index];
      }
      bestRow = null;
    }
  }

  private static final class Bits extends Accumulator {
    private final Function function;
    private long bits;

    Bits(Layout layout, Aggregate aggregate) {
      super(layout, aggregate);
      function = aggregate.function();
      bits = function == Function.BIT_AND ? -1 : 0;
      if (layout.getColumn(valueIndex).getFamily() != Family.EXACT) {
        throw createRefusal(function + " of binary strings");
      }
    }

    @Override
    void addRow(byte[] @Nullable [] row) {
      long value =
          layout
              .protocol
              .decodeNumber(layout.getColumn(valueIndex), requireNonNull(row[valueIndex]))
              .longValue();
      bits =
          switch (function) {
            case BIT_AND -> bits & value;
            case BIT_OR -> bits | value;
            default -> bits ^ value;
          };
    }

    @Override
    void finishGroup(byte[] @Nullable [] result) {
      storeNumber(result, valueIndex, new BigDecimal(Long.toUnsignedString(bits)));
      bits = function == Function.BIT_AND ? -1 : 0;
    }
  }

  /** A row has the aggregate of one value of the arguments, so only the first such row counts. */
  private static final class Distinct extends Accumulator {
    private static final int KEY_OVERHEAD_BYTES = 128;

    private final Accumulator target;
    private final KeyOrder order;
    private final MergeMemory memory;
    private final NavigableSet<@Nullable Object[]> seenKeys;
    private final int[] keyIndexes;
    private long reservedBytes;

    Distinct(Layout layout, Aggregate aggregate, Accumulator target, MergeMemory memory) {
      super(layout, aggregate);
      this.target = target;
      this.memory = memory;
      this.order = KeyOrder.createAscending(layout, aggregate.distinctKeys());
      this.seenKeys = new TreeSet<>(order);
      this.keyIndexes =
          aggregate.distinctKeys().stream()
              .mapToInt(key -> layout.getIndex(key.weight() == null ? key.value() : key.weight()))
              .toArray();
    }

    @Override
    void addRow(byte[] @Nullable [] row) {
      if (seenKeys.add(order.readKeys(row))) {
        long byteCount = 0;
        for (int index : keyIndexes) {
          byte[] key = row[index];
          byteCount += KEY_OVERHEAD_BYTES + (key == null ? 0 : key.length);
        }
        memory.reserve(byteCount, "the values of a DISTINCT aggregate");
        reservedBytes += byteCount;
        target.addRow(row);
      }
    }

    @Override
    void finishGroup(byte[] @Nullable [] result) {
      target.finishGroup(result);
      seenKeys.clear();
      memory.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
