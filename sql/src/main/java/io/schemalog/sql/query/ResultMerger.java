package io.schemalog.sql.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.AggregateFunction;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.FieldValues;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.SortOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges the shards' results of one SELECT, and applies what only makes sense over all of them. */
public final class ResultMerger {
  /** One row of a shard's result, and where it has the merged columns. */
  private record Row(ShardResult shard, int[] ordinals, int offset, int length) {}

  private record SortedRow(@Nullable Object[] sortKeys, Row row) {}

  private final Statement.Select select;
  private final List<ShardResult> shards;
  private final MergedLayout layout;
  private final Evaluator evaluator;
  private final ResultRows result;
  private final RowCursor cursor = new RowCursor();
  private final ByteWriter output = new ByteWriter();

  private ResultMerger(Query query, List<ShardResult> shards) {
    this.select = (Statement.Select) query.shape().statement();
    this.shards = shards;
    this.layout =
        new MergedLayout(select, shards.stream().map(ShardResult::partialPlan).distinct().toList());
    this.evaluator = new Evaluator(query.parameters(), false);
    this.result =
        new ResultRows(
            select.distinct(),
            evaluator.evaluateRowCount(select.selection().offset(), 0),
            evaluator.evaluateRowCount(select.selection().limit(), Integer.MAX_VALUE));
  }

  /**
   * Merges the results of {@link PlanCache#getPartialPlan partial plans}. The first shard gives the
   * order of the columns of {@code *}.
   *
   * @throws SqlException retryable, if the shards' definitions allow no result that is right for
   *     all
   */
  public static MergedResult merge(Query query, List<ShardResult> shards) {
    return new ResultMerger(query, shards).mergeShards();
  }

  /** Returns the retryable error for {@code *} over a column that has two names. */
  public static SqlException createRenameError(String name, String otherName) {
    return MergedLayout.createMismatch(
        "column '%s' is named '%s' on other shards".formatted(name, otherName));
  }

  private MergedResult mergeShards() {
    List<Row> rows = splitRows();
    if (!select.aggregates().isEmpty()) {
      addAggregatedRow(rows);
    } else {
      for (Row row : select.selection().order().isEmpty() ? rows : sortRows(rows)) {
        if (result.isFull()) {
          break;
        }
        addRow(row);
      }
    }
    return new MergedResult(
        layout.getColumns(), result.rowCount(), result.toByteArray(), layout.mayHideRename());
  }

  private List<Row> splitRows() {
    List<Row> rows = new ArrayList<>();
    Map<QueryPlan, int[]> ordinalsByPlan = new HashMap<>();
    for (ShardResult shard : shards) {
      int[] ordinals = ordinalsByPlan.computeIfAbsent(shard.partialPlan(), layout::findOrdinals);
      ByteReader reader = new ByteReader(shard.rows());
      for (int index = 0; index < shard.rowCount(); index++) {
        int length = reader.readLength();
        rows.add(new Row(shard, ordinals, reader.skip(length), length));
      }
      reader.requireEnd();
    }
    return rows;
  }

  /** Each shard's rows are already a sorted run, which the library's sort merges. */
  private List<Row> sortRows(List<Row> rows) {
    SortOrder order = new SortOrder(layout.mergeSortKeys());
    List<SortedRow> sorted = new ArrayList<>(rows.size());
    for (Row row : rows) {
      int firstKeyOrdinal = row.shard().partialPlan().columns().size();
      moveTo(row);
      FieldValues keys = key -> readValue(row, firstKeyOrdinal + key.ordinal());
      sorted.add(new SortedRow(order.evaluateKeys(evaluator, keys), row));
    }
    sorted.sort(Comparator.comparing(SortedRow::sortKeys, order));
    return sorted.stream().map(SortedRow::row).toList();
  }

  private void addRow(Row row) {
    List<ColumnType> shardTypes = row.shard().partialPlan().rowTypes();
    moveTo(row);
    output.clear();
    for (int index = 0; index < row.ordinals().length; index++) {
      int ordinal = row.ordinals()[index];
      ColumnType type = layout.getColumns().get(index).type();
      if (TypeConversion.preservesEncoding(shardTypes.get(ordinal), type)) {
        cursor.seek(ordinal).copyField(output);
      } else {
        ResultRows.writeField(readValue(row, ordinal), type, output);
      }
    }
    result.addRow(output.array(), 0, output.size());
  }

  private void addAggregatedRow(List<Row> rows) {
    ExpressionBinder binder = new ExpressionBinder(shards.getFirst().partialPlan().definition());
    binder.setAggregateTypes(layout.mergeAggregateTypes());
    @Nullable Object[] values = new Object[select.aggregates().size()];
    for (Row row : rows) {
      moveTo(row);
      for (int index = 0; index < values.length; index++) {
        AggregateFunction function = select.aggregates().get(index).function();
        values[index] = function.combine(values[index], readValue(row, index));
      }
    }
    for (int index = 0; index < select.items().size(); index++) {
      Expression item = binder.bind(requireNonNull(select.items().get(index).expression()), "");
      Object value = evaluator.evaluate(item, aggregate -> values[aggregate.ordinal()]);
      ResultRows.writeField(value, layout.getColumns().get(index).type(), output);
    }
    result.addRow(output.array(), 0, output.size());
  }

  private void moveTo(Row row) {
    cursor.reset(row.shard().rows(), row.offset(), row.length());
  }

  private @Nullable Object readValue(Row row, int ordinal) {
    return cursor.seek(ordinal).getValue(row.shard().partialPlan().rowTypes().get(ordinal));
  }
}
