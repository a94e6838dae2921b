package io.schemalog.router.routing.standin;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.ViewRefreshQueue;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.tracker.ConfirmedTable;
import io.schemalog.tracker.TableLineage;
import io.schemalog.tracker.TableLineage.Absence;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a table or column that a shard is yet to receive from one that it will never have. */
final class PendingChanges {
  private final RoutingContext context;
  private final ViewRefreshQueue refreshQueue;
  private final CallOutcome.Unplannable failure;
  private final String table;
  private final int shard;

  PendingChanges(QueryRouter router, CallOutcome.Unplannable failure) {
    this.context = router.getContext();
    this.refreshQueue = router.getRefreshQueue();
    this.failure = failure;
    this.table = failure.query().getTableName();
    this.shard = failure.table().view().position().shard();
  }

  /** Returns whether the views already show that the error is retryable. */
  boolean hasFirstArrival() {
    TableDefinition here = failure.table().view().findTable(table);
    return context.view().listDefinitions(table).stream()
        .anyMatch(elsewhere -> findFirstArrival(here, elsewhere, shard) != null);
  }

  /** Passes on a retryable error if another shard has what this one awaits, and otherwise null. */
  void findRetryableError(Consumer<@Nullable SqlException> listener) {
    TableDefinition here = failure.table().view().findTable(table);
    Map<TableDefinition, Boolean> explanations = new HashMap<>();
    BitSet candidates = new BitSet();
    for (int other = 0; other < context.settings().shardCount(); other++) {
      TableDefinition elsewhere = other == shard ? null : context.findTable(other, table);
      if (elsewhere == null) {
        continue;
      }
      if (!explanations.containsKey(elsewhere)) {
        SqlException error = findFirstArrival(here, elsewhere, other);
        if (error != null) {
          listener.accept(error);
          return;
        }
        explanations.put(
            elsewhere,
            here == null
                || !listMissingColumns(here, elsewhere, Absence.RENAMED).isEmpty()
                || !listMissingColumns(here, elsewhere, Absence.DROPPED).isEmpty());
      }
      if (explanations.getOrDefault(elsewhere, false)) {
        candidates.set(other);
      }
    }
    if (candidates.isEmpty()
        || (candidates.stream().allMatch(refreshQueue::isUnconfirmed) && isDroppedColumn(here))) {
      listener.accept(null);
    } else {
      compareLineages(here, candidates, listener);
    }
  }

  /** A name that this shard has never had is pending, whatever the other shard's lineage. */
  private @Nullable SqlException findFirstArrival(
      @Nullable TableDefinition here, TableDefinition elsewhere, int other) {
    TableLineage lineage = failure.table().lineage();
    if (here == null) {
      return lineage.removalCount() == 0 ? createTableError(other) : null;
    }
    return findColumnError(listMissingColumns(here, elsewhere, Absence.PENDING).stream(), other);
  }

  /** Names recur, so this shard may be behind another that has had the name before. */
  private void compareLineages(
      @Nullable TableDefinition here,
      BitSet candidates,
      Consumer<@Nullable SqlException> listener) {
    refreshQueue.confirmTable(
        candidates,
        table,
        (answers, refreshError) ->
            listener.accept(
                refreshError != null && !isDroppedColumn(here)
                    ? createUnconfirmedError(refreshError)
                    : findRecurrence(here, answers)));
  }

  /** Only a replaced table can undo a drop, so its error stands if no other shard answers. */
  private boolean isDroppedColumn(@Nullable TableDefinition here) {
    return here != null
        && context.view().listDefinitions(table).stream()
            .allMatch(elsewhere -> listMissingColumns(here, elsewhere, Absence.RENAMED).isEmpty());
  }

  private @Nullable SqlException findRecurrence(
      @Nullable TableDefinition here, List<ConfirmedTable> answers) {
    TableLineage lineage = failure.table().lineage();
    for (ConfirmedTable answer : answers) {
      TableDefinition elsewhere = answer.view().findTable(table);
      int other = answer.view().position().shard();
      if (elsewhere == null) {
        continue;
      }
      if (here == null) {
        if (!lineage.hasRemovedTableOf(answer.lineage())) {
          return createTableError(other);
        }
        continue;
      }
      Stream<Column> renamedBack =
          listMissingColumns(here, elsewhere, Absence.RENAMED).stream()
              .filter(column -> !answer.lineage().hasAlwaysKeptName(column));
      Stream<Column> pending = listMissingColumns(here, elsewhere, Absence.PENDING).stream();
      Stream<Column> regained =
          listMissingColumns(here, elsewhere, Absence.DROPPED).stream()
              .filter(column -> answer.lineage().hasRegainedColumn(column, lineage));
      SqlException error =
          findColumnError(Stream.concat(pending, Stream.concat(renamedBack, regained)), other);
      if (error != null) {
        return error;
      }
    }
    return null;
  }

  private @Nullable SqlException findColumnError(Stream<Column> pendingColumns, int other) {
    return pendingColumns
        .findFirst()
        .map(
            column -> createError("column '" + column.name() + "' of table '" + table + "'", other))
        .orElse(null);
  }

  /**
   * Returns the columns of {@code elsewhere} whose absence {@code here} explains the failure, and
   * is of the kind {@code absence}.
   */
  private List<Column> listMissingColumns(
      TableDefinition here, TableDefinition elsewhere, Absence absence) {
    String unknownColumn = failure.query().findUnknownColumn(here);
    return elsewhere.columns().stream()
        .filter(column ->
            unknownColumn == null
                ? failure.error().error() == SqlError.WRONG_VALUE_COUNT
                    && here.columns().stream().noneMatch(column::sharesNameWith)
                : column.hasName(unknownColumn))
        .filter(column -> explainAbsence(column, here, elsewhere) == absence)
        .toList();
  }

  /** Aliases are added and removed on all shards at once, so a retry soon gets a final outcome. */
  private Absence explainAbsence(Column column, TableDefinition here, TableDefinition elsewhere) {
    return column.alias() != null && here.columns().stream().anyMatch(column::sharesNameWith)
        ? Absence.PENDING
        : failure.table().lineage().explainAbsence(column, here, elsewhere);
  }

  private SqlException createUnconfirmedError(SqlException cause) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Table '%s' differs between shard %d and shards that did not answer"
            .formatted(table, shard),
        cause);
  }

  private SqlException createTableError(int other) {
    return createError("table '" + table + "'", other);
  }

  private SqlException createError(String missing, int other) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Shard %d is yet to receive %s, which shard %d has".formatted(shard, missing, other));
  }
}
