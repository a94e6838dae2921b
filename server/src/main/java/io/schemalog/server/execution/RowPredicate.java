package io.schemalog.server.execution;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.SortOrder;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that would have changed a finished statement's selection, had they existed. */
public final class RowPredicate {
  private static final int OVERHEAD_BYTES = 64;

  /** The work of decoding the parameters, in {@link WorkMeter}'s units for each byte. */
  private static final int WORK_PER_PARAMETER_BYTE = 4;

  private final CompiledPlan compiled;
  private final byte[] parameters;
  private final byte @Nullable [] lastRow;

  /** {@code lastRow} is the row at which a LIMIT ended the selection, or null if none did. */
  RowPredicate(CompiledPlan compiled, byte[] parameters, byte @Nullable [] lastRow) {
    this.compiled = compiled;
    this.parameters = parameters;
    this.lastRow = lastRow;
  }

  public long getSizeBytes() {
    return (long) OVERHEAD_BYTES
        + parameters.length
        + compiled.bytes().length
        + (lastRow == null ? 0 : lastRow.length);
  }

  /**
   * Returns whether a row after one of {@code changes} matches. It is also true if that cannot be
   * decided: the rows have another definition, an expression fails, or {@code meter} is exhausted.
   */
  public boolean mayMatch(TableDefinition definition, List<RowChange> changes, WorkMeter meter) {
    if (!definition.equals(compiled.keys().definition())) {
      return true;
    }
    EncodedRow row = new EncodedRow(meter);
    try {
      meter.addWork((long) WORK_PER_PARAMETER_BYTE * parameters.length);
      Evaluator evaluator =
          new Evaluator(
              Parameters.fromBytes(parameters),
              /* strict= */ false,
              meter,
              StatementMemory.UNACCOUNTED);
      for (RowChange change : changes) {
        byte[] after = change.after();
        meter.addWork(1);
        if (after != null
            && evaluator.matchesAll(compiled.selection().conditions(), row.reset(after))
            && precedesLastRow(evaluator, after)) {
          return true;
        }
      }
      return false;
    } catch (SqlException | WorkMeter.PreemptedException _) {
      return true;
    }
  }

  private boolean precedesLastRow(Evaluator evaluator, byte[] candidate) {
    if (lastRow == null) {
      return true;
    }
    SortOrder order = new SortOrder(compiled.selection().order(), evaluator);
    EncodedRow row = new EncodedRow(evaluator.getMeter());
    @Nullable Object[] candidateKeys = order.evaluateKeys(row.reset(candidate));
    return order.compare(candidateKeys, order.evaluateKeys(row.reset(lastRow))) < 0;
  }
}
