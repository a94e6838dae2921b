package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import io.schemalog.plan.SortOrder;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that would have changed a finished statement's selection, had they existed. */
public final class RowPredicate {
  private static final int OVERHEAD_BYTES = 64;

  /** The work of decoding the parameters, in {@link WorkMeter}'s units for each byte. */
  private static final int WORK_PER_PARAMETER_BYTE = 4;

  private static final int CONVERTED_BYTES_PER_WORK_UNIT = 16;

  private final CompiledPlan compiled;
  private final byte[] parameters;
  private final byte @Nullable [] lastRow;
  private final IndexDefinition scannedIndex;
  private final KeyRange scannedRange;
  private final boolean isDescendingScan;

  /** {@code lastRow} is the row at which a LIMIT ended the selection, or null if none did. */
  RowPredicate(
      CompiledPlan compiled,
      byte[] parameters,
      byte @Nullable [] lastRow,
      AccessPath path,
      boolean isDescendingScan) {
    this.scannedIndex = path.index();
    List<KeyRange> ranges = path.ranges();
    this.scannedRange =
        ranges.isEmpty()
            ? KeyRange.ALL
            : new KeyRange(ranges.getFirst().from(), ranges.getLast().to());
    this.isDescendingScan = isDescendingScan;
    this.compiled = compiled;
    this.parameters = parameters;
    this.lastRow = lastRow;
  }

  /** Encodes {@code all} with NULL for each value that {@code selection} does not compare. */
  static byte[] encodeUsedParameters(Parameters all, Plan.Selection selection) {
    @Nullable Object[] used = new Object[all.values().length];
    selection.conditions().forEach(condition -> copyParameters(condition, all.values(), used));
    selection.order().forEach(key -> copyParameters(key.expression(), all.values(), used));
    return all.withValues(used, List.of()).toBytes();
  }

  private static void copyParameters(
      Expression expression, @Nullable Object[] source, @Nullable Object[] target) {
    if (expression instanceof Expression.Parameter(int index) && index < source.length) {
      target[index] = source[index];
    } else if (expression instanceof Expression.Call call) {
      call.operands().forEach(operand -> copyParameters(operand, source, target));
    }
  }

  public long getSizeBytes() {
    return (long) OVERHEAD_BYTES
        + parameters.length
        + 2L * scannedRange.from().length
        + compiled.bytes().length
        + (lastRow == null ? 0 : lastRow.length);
  }

  /**
   * Returns false if {@code keys} rule out a match, which costs far less than {@link #mayMatch}.
   */
  public boolean mayCover(WrittenKeys keys) {
    return keys.mayIntersect(compiled.keys().definition(), scannedIndex, scannedRange);
  }

  /**
   * Returns whether a row after one of {@code changes} matches. It is also true if that cannot be
   * decided: a column was dropped, an expression fails, or {@code meter} is exhausted.
   *
   * @param definition the table's, which only compatible changes separate from the statement's
   * @param converter brings the rows of {@code changes} to {@code definition}, unless they have it
   */
  public boolean mayMatch(
      TableDefinition definition,
      List<RowChange> changes,
      @Nullable RowConverter converter,
      WorkMeter meter) {
    EncodedRow row = new EncodedRow(meter);
    try {
      meter.addWork((long) WORK_PER_PARAMETER_BYTE * parameters.length);
      Evaluator evaluator =
          new Evaluator(
              Parameters.fromBytes(parameters),
              /* strict= */ false,
              meter,
              StatementMemory.UNACCOUNTED);
      compiled.checkOperands(evaluator);
      List<Expression> conditions = compiled.selection().conditions();
      if (!definition.equals(compiled.keys().definition())) {
        conditions = conditions.stream().map(condition -> rebind(condition, definition)).toList();
      }
      for (RowChange change : changes) {
        byte[] after = change.after();
        meter.addWork(1);
        if (after != null && converter != null) {
          meter.addWork(1 + after.length / CONVERTED_BYTES_PER_WORK_UNIT);
          after = converter.convert(after);
        }
        if (after != null
            && evaluator.matchesAll(conditions, row.reset(after))
            && precedesLastRow(definition, evaluator, after)) {
          return true;
        }
      }
      return false;
    } catch (SqlException | WorkMeter.PreemptedException _) {
      return true;
    }
  }

  private boolean precedesLastRow(
      TableDefinition definition, Evaluator evaluator, byte[] candidate) {
    if (lastRow == null) {
      return true;
    }
    List<Plan.SortKey> keys = compiled.selection().order();
    byte[] last = lastRow;
    TableDefinition original = compiled.keys().definition();
    if (!definition.equals(original)) {
      keys =
          keys.stream()
              .map(key -> new Plan.SortKey(rebind(key.expression(), definition), key.descending()))
              .toList();
      // No key reads an added column, so NULL can stand in for its value.
      TableDefinition nullable =
          definition.withColumns(
              definition.columns().stream().map(column -> column.withNullable(true)).toList());
      last = RowConverter.between(original, nullable, List.of()).convert(last);
    }
    SortOrder order = new SortOrder(keys, evaluator);
    EncodedRow row = new EncodedRow(evaluator.getMeter());
    @Nullable Object[] candidateKeys = order.evaluateKeys(row.reset(candidate));
    int comparison = order.compare(candidateKeys, order.evaluateKeys(row.reset(last)));
    return (comparison != 0 ? comparison : compareInScanOrder(definition, candidate, last)) < 0;
  }

  private int compareInScanOrder(TableDefinition definition, byte[] first, byte[] second) {
    if (!definition.indexes().contains(scannedIndex)) {
      return -1;
    }
    List<IndexDefinition> indexes =
        List.of(scannedIndex, requireNonNull(definition.findPrimaryKey()));
    for (IndexDefinition index : indexes) {
      KeyCodec codec = KeyCodec.of(definition, requireNonNull(index));
      int comparison = Arrays.compareUnsigned(codec.encode(first), codec.encode(second));
      if (comparison != 0) {
        return isDescendingScan ? -comparison : comparison;
      }
    }
    return 0;
  }

  /** Returns {@code expression} with the ordinals and types that its columns have now. */
  private static Expression rebind(Expression expression, TableDefinition definition) {
    if (expression instanceof Expression.Call call) {
      return new Expression.Call(
          call.operator(),
          call.operands().stream().map(operand -> rebind(operand, definition)).toList());
    } else if (expression instanceof Expression.Field field) {
      int ordinal = definition.findOrdinalById(field.columnId());
      if (ordinal < 0) {
        throw new SqlException(
            SqlError.UNKNOWN_COLUMN, "Column " + field.columnId() + " was dropped");
      }
      return Expression.Field.of(field.source(), definition, ordinal);
    }
    return expression;
  }
}
