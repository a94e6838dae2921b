package io.schemalog.sql.query.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.AggregateFunction;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.SortOrder;
import io.schemalog.sql.query.ExpressionBinder;
import io.schemalog.sql.query.OperandWidening;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.ResultColumn;
import io.schemalog.sql.query.ResultTypes;
import io.schemalog.sql.query.syntax.Statement;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the shards' results of one SELECT, and applies what only makes sense over all of them. */
public final class ResultMerger {
  /** About a millisecond of merging, whether the rows are narrow or wide. */
  private static final int SHORT_MERGE_ROWS = 2048;

  private static final int SHORT_MERGE_BYTES = 256 << 10;

  /** Iterates over the rows of one shard. */
  private final class ShardCursor {
    final int shardIndex;
    final QueryPlan plan;

    /** Where the rows have the merged columns. */
    final int[] ordinals;

    final RowCursor row = new RowCursor();
    @Nullable Object[] sortKeys = {};
    private final ByteReader reader;
    private int remainingRowCount;

    ShardCursor(int shardIndex) {
      ShardResult shard = shards.get(shardIndex);
      this.shardIndex = shardIndex;
      this.plan = shard.partialPlan();
      this.ordinals = ordinalsByPlan.computeIfAbsent(plan, layout::findOrdinals);
      this.reader = new ByteReader(shard.rows());
      this.remainingRowCount = shard.rowCount();
    }

    boolean moveToNextRow() {
      if (remainingRowCount == 0) {
        reader.requireEnd();
        return false;
      }
      remainingRowCount--;
      int length = reader.readLength();
      row.reset(shards.get(shardIndex).rows(), reader.skip(length), length);
      return true;
    }

    @Nullable Object readValue(int ordinal) {
      return row.seek(ordinal).getValue(plan.rowTypes().get(ordinal));
    }
  }

  private final Statement.Select select;
  private final List<ShardResult> shards;
  private final MergedLayout layout;
  private final List<ColumnType> encodedTypes;
  private final Evaluator evaluator;
  private final ResultRows result;
  private final long neededRowCount;
  private final Map<QueryPlan, int[]> ordinalsByPlan = new HashMap<>();
  private final ByteWriter output = new ByteWriter();

  /**
   * Prepares to merge the results of {@code PlanCache.getPartialPlan partial plans}. The first
   * shard gives the order of the columns of {@code *}.
   *
   * @throws SqlException retryable, if the shards' definitions allow no result that is right for
   *     all; {@link #mergeShards} may throw it too
   */
  public ResultMerger(Query query, List<ShardResult> shards) {
    this.select = (Statement.Select) query.getShape().getStatement();
    this.shards = shards;
    this.layout =
        new MergedLayout(select, shards.stream().map(ShardResult::partialPlan).distinct().toList());
    this.encodedTypes =
        layout.getColumns().stream()
            .map(column -> ResultTypes.removeFixedScale(column.type()))
            .toList();
    this.evaluator = new Evaluator(query.getParameters(), false);
    long offset = evaluator.evaluateRowCount(select.selection().offset(), 0);
    long limit = evaluator.evaluateRowCount(select.selection().limit(), Integer.MAX_VALUE);
    KeyCodec distinctCodec =
        select.distinct()
            ? evaluator.createDistinctCodec(
                layout.getColumns().stream().map(ResultColumn::type).toList())
            : null;
    this.result = new ResultRows(distinctCodec, offset, limit, evaluator.getMemory());
    this.neededRowCount = select.distinct() ? Long.MAX_VALUE : offset + limit;
  }

  /** Returns whether {@link #mergeShards} is expected to be short enough for an event loop. */
  public boolean isShort() {
    long rowCount = 0;
    long byteCount = 0;
    for (ShardResult shard : shards) {
      rowCount += shard.rowCount();
      byteCount += shard.rows().length;
    }
    long mergedRowCount = Math.min(rowCount, neededRowCount);
    return mergedRowCount <= SHORT_MERGE_ROWS
        && mergedRowCount * byteCount <= SHORT_MERGE_BYTES * rowCount;
  }

  /** Returns the merged result. Called once, on any thread. */
  public MergedResult mergeShards() {
    List<ShardCursor> cursors =
        IntStream.range(0, shards.size()).mapToObj(ShardCursor::new).toList();
    if (!select.aggregates().isEmpty()) {
      addAggregatedRow(cursors);
    } else if (!select.selection().order().isEmpty()) {
      addSortedRows(cursors);
    } else {
      for (ShardCursor cursor : cursors) {
        while (!result.isFull() && cursor.moveToNextRow()) {
          addRow(cursor);
        }
      }
    }
    return new MergedResult(layout.getColumns(), result.rowCount(), result.finish().toByteArray());
  }

  /** Each shard's rows are sorted, so only the current row of each needs its keys decoded. */
  private void addSortedRows(List<ShardCursor> cursors) {
    SortOrder order = new SortOrder(layout.mergeSortKeys(), evaluator);
    Queue<ShardCursor> queue =
        new PriorityQueue<>(
            Comparator.comparing((ShardCursor cursor) -> cursor.sortKeys, order)
                .thenComparingInt(cursor -> cursor.shardIndex));
    Consumer<ShardCursor> enqueueNextRow =
        cursor -> {
          if (cursor.moveToNextRow()) {
            int firstKeyOrdinal = cursor.plan.columns().size();
            cursor.sortKeys =
                order.evaluateKeys(key -> cursor.readValue(firstKeyOrdinal + key.ordinal()));
            queue.add(cursor);
          }
        };
    cursors.forEach(enqueueNextRow);
    while (!result.isFull() && !queue.isEmpty()) {
      ShardCursor cursor = queue.remove();
      addRow(cursor);
      enqueueNextRow.accept(cursor);
    }
  }

  private void addRow(ShardCursor cursor) {
    List<ColumnType> shardTypes = cursor.plan.rowTypes();
    output.clear();
    for (int index = 0; index < cursor.ordinals.length; index++) {
      int ordinal = cursor.ordinals[index];
      ColumnType type = encodedTypes.get(index);
      if (TypeConversion.preservesEncoding(shardTypes.get(ordinal), type)) {
        cursor.row.seek(ordinal).copyField(output);
      } else {
        ResultRows.writeField(cursor.readValue(ordinal), type, output);
      }
    }
    result.addRow(output.array(), 0, output.size());
  }

  private void addAggregatedRow(List<ShardCursor> cursors) {
    ExpressionBinder binder =
        new ExpressionBinder(shards.getFirst().partialPlan().definition(), OperandWidening.NONE);
    List<ColumnType> types = layout.mergeAggregateTypes();
    binder.setAggregates(select.aggregates(), types);
    @Nullable Object[] values = new Object[select.aggregates().size()];
    for (ShardCursor cursor : cursors) {
      while (cursor.moveToNextRow()) {
        for (int index = 0; index < values.length; index++) {
          AggregateFunction function = select.aggregates().get(index).function();
          Expression aggregate =
              new Expression.Field(Expression.Source.AGGREGATES, 0, index, types.get(index));
          Object value = cursor.readValue(index);
          if (types.get(index).kind() == TypeKind.DECIMAL && value instanceof String digits) {
            value = new BigDecimal(digits);
          }
          values[index] = function.combine(values[index], value, evaluator.getCollation(aggregate));
        }
      }
    }
    for (int index = 0; index < select.items().size(); index++) {
      Expression item = binder.bind(requireNonNull(select.items().get(index).expression()), "");
      Object value = evaluator.evaluate(item, aggregate -> values[aggregate.ordinal()]);
      ResultRows.writeField(value, encodedTypes.get(index), output);
    }
    result.addRow(output.array(), 0, output.size());
  }
}
