package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table's triggers and cascades keep to the placement, and what that depends on.
 *
 * @param reachedTables the other tables that they use, at any depth
 * @param savedDefinitions the history's definitions that have identified sharding columns
 * @param escape null if the proof holds, and otherwise the message of error 1235
 * @param needsGapLocks whether a reached trigger reads or changes a reference table
 */
public record SideEffects(
    List<String> reachedTables,
    Map<String, TableDefinition> savedDefinitions,
    @Nullable String escape,
    boolean hasTriggers,
    boolean needsGapLocks,
    boolean isReferenceTable) {
  static final SideEffects NONE = new SideEffects(List.of(), Map.of(), null, false, false, false);

  /** Those of triggers that use only their own row. */
  static final SideEffects ROW_TRIGGERS =
      new SideEffects(List.of(), Map.of(), null, true, false, false);

  /** Those of triggers that may reach anything, for a write that needs no proof. */
  static final SideEffects UNCHECKED_TRIGGERS =
      new SideEffects(List.of(), Map.of(), "Its triggers were not checked", true, false, false);

  /**
   * Returns whether a write may cause these effects of its table number {@code index}. It changes a
   * reference table only if it uses no table of another kind.
   */
  public boolean mayBeCaused(
      int index, boolean onlyAddsRows, BooleanSupplier usesOnlyReferenceTables) {
    return onlyAddsRows
        ? index == 0 && hasTriggers
        : !isReferenceTable || usesOnlyReferenceTables.getAsBoolean();
  }

  /** A change that leaves MySQL's definition equal can still give a name to another column. */
  boolean isCurrent(Function<String, @Nullable TableDefinition> history) {
    return savedDefinitions.isEmpty()
        || savedDefinitions.entrySet().stream()
            .allMatch(entry -> entry.getValue().equals(history.apply(entry.getKey())));
  }
}
