package io.schemalog.server.query;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.plan.WorkMeter;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.RowPredicate;
import io.schemalog.server.execution.WrittenKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of REPEATABLE READ transactions' locking statements. Until such a transaction
 * ends, no other may write a row that would have matched, which is what InnoDB's gap locks are for.
 * Each check has the work budget of one row, and reports a conflict when that runs out. Owned by
 * the event loop.
 */
final class PredicateLocks {
  private final Map<String, Map<OpenTransaction, List<RowPredicate>>> holdersByTable =
      new HashMap<>();

  void acquire(String table, RowPredicate predicate, OpenTransaction owner) {
    holdersByTable
        .computeIfAbsent(table, _ -> new LinkedHashMap<>())
        .computeIfAbsent(owner, _ -> new ArrayList<>())
        .add(predicate);
  }

  void release(Set<String> tables, OpenTransaction owner) {
    for (String table : tables) {
      Map<OpenTransaction, List<RowPredicate>> holders = holdersByTable.get(table);
      if (holders != null && holders.remove(owner) != null && holders.isEmpty()) {
        holdersByTable.remove(table);
      }
    }
  }

  /** Returns a transaction other than {@code writer} whose predicate {@code changes} may match. */
  @Nullable OpenTransaction findHolder(
      String table,
      TableDefinition definition,
      List<RowChange> changes,
      @Nullable OpenTransaction writer,
      WorkMeter meter) {
    Map<OpenTransaction, List<RowPredicate>> holders = holdersByTable.get(table);
    if (holders == null || changes.isEmpty()) {
      return null;
    }
    WrittenKeys keys = new WrittenKeys(definition, changes, meter);
    for (Map.Entry<OpenTransaction, List<RowPredicate>> holder : holders.entrySet()) {
      if (!holder.getKey().equals(writer)
          && holder.getValue().stream()
              .anyMatch(predicate ->
                  predicate.mayCover(keys)
                      && predicate.mayMatch(definition, changes, null, meter))) {
        return holder.getKey();
      }
    }
    return null;
  }

  /**
   * Returns one of {@code candidates}, other than {@code reader}, that has an uncommitted write to
   * {@code table} that may match {@code predicate}. The reader's statement has not seen that write.
   */
  static @Nullable OpenTransaction findWriter(
      Iterable<OpenTransaction> candidates,
      String table,
      TableVersion version,
      RowPredicate predicate,
      OpenTransaction reader,
      WorkMeter meter) {
    for (OpenTransaction candidate : candidates) {
      if (candidate.equals(reader) || !candidate.usesTable(table)) {
        continue;
      }
      for (OpenTransaction.TableWrites writes : candidate.getTableWrites()) {
        if (writes.table().equals(table)
            && predicate.mayMatch(
                version.definition(),
                writes.changes(),
                candidate.findPendingConverter(table),
                meter)) {
          return candidate;
        }
      }
    }
    return null;
  }
}
