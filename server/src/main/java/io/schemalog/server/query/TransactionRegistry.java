package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.RowPredicate;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.TableLayout;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transactions that are open in one term, and their locks. Owned by the event loop. */
final class TransactionRegistry {
  static final int MAX_OPEN_TRANSACTIONS = 10_000;

  private final EventLoop loop;
  private final MemoryBudget memory;
  private final LockTable locks = new LockTable();
  private final PredicateLocks predicateLocks = new PredicateLocks();
  private final Set<OpenTransaction> open = new LinkedHashSet<>();
  private long totalBytes;
  private boolean draining;

  TransactionRegistry(EventLoop loop, MemoryBudget memory) {
    this.loop = loop;
    this.memory = memory;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  LockTable getLocks() {
    return locks;
  }

  PredicateLocks getPredicateLocks() {
    return predicateLocks;
  }

  /**
   * Returns the lock that a statement must wait for before {@code result} can stand, if any.
   *
   * @param storageKeys the keys that {@code result} locks, if they have been collected
   * @param predicate the condition that {@code requester} is about to lock, if any
   */
  LockTable.@Nullable RowLock findConflict(
      String table,
      TableLayout layout,
      ExecutionResult result,
      @Nullable Set<HashedKey> storageKeys,
      @Nullable RowPredicate predicate,
      @Nullable OpenTransaction requester,
      WorkMeter meter) {
    LockTable.RowLock rowLock =
        storageKeys != null
            ? locks.findConflict(storageKeys, requester)
            : locks.findConflict(layout, result.lockedKeys(), requester);
    if (rowLock != null) {
      return rowLock;
    }
    OpenTransaction blocker =
        result instanceof ExecutionResult.Changes changes
            ? predicateLocks.findHolder(
                table, layout.getVersion().definition(), changes.changes(), requester, meter)
            : null;
    if (blocker == null && predicate != null) {
      meter.startRow();
      blocker =
          PredicateLocks.findWriter(
              open, table, layout.getVersion(), predicate, requireNonNull(requester), meter);
    }
    return blocker == null ? null : blocker.getEndLock();
  }

  int size() {
    return open.size();
  }

  boolean isFull() {
    return open.size() >= MAX_OPEN_TRANSACTIONS
        || totalBytes >= 2L * memory.getLimits().statementBytes();
  }

  boolean isDraining() {
    return draining;
  }

  void setDraining(boolean draining) {
    this.draining = draining;
  }

  OpenTransaction begin(RouterConnection connection, long transactionId) {
    OpenTransaction transaction = new OpenTransaction(this, loop, connection, transactionId);
    open.add(transaction);
    connection.getTransactions().put(transactionId, transaction);
    return transaction;
  }

  void addBytes(long byteCount) {
    totalBytes += byteCount;
  }

  void remove(OpenTransaction transaction) {
    open.remove(transaction);
  }

  void abortAll() {
    for (OpenTransaction transaction : List.copyOf(open)) {
      transaction.abort(
          new SqlException(
              SqlError.NO_PRIMARY,
              "The transaction was rolled back because the shard's primary changed"));
    }
  }

  /** Lets the users of the tables of {@code change}, which is applied, continue or aborts them. */
  void onSchemaChanged(SchemaChange change, RowStore rows) {
    for (OpenTransaction transaction : List.copyOf(open)) {
      for (TableChange tableChange : change.tables()) {
        String name = tableChange.name();
        if (!transaction.usesTable(name)) {
          continue;
        }
        RowConverter converter = rows.findTransactionConverter(name);
        if (converter == null
            || (tableChange instanceof TableChange.Alter alter
                && transaction.seesReusedName(name, alter.definition()))) {
          transaction.abort(OpenTransaction.createTableChangedError(name));
        } else {
          transaction.addPendingConverter(name, converter);
          // The change may have lowered the counter below this transaction's rows.
          requireNonNull(rows.findTable(name)).raiseAutoIncrement(transaction.getHighestKey(name));
        }
      }
    }
  }

  /** Aborts the transactions whose rows have a value in a column that {@code alter} has dropped. */
  void abortLosing(SchemaHistory history, RolloutArchive archive, TableChange.Alter alter) {
    for (OpenTransaction transaction : List.copyOf(open)) {
      if (transaction.getTableWrites().stream()
          .anyMatch(writes ->
              writes.table().equals(alter.name()) && losesValue(writes, history, archive, alter))) {
        transaction.abort(OpenTransaction.createTableChangedError(alter.name()));
      }
    }
  }

  private static boolean losesValue(
      OpenTransaction.TableWrites writes,
      SchemaHistory history,
      RolloutArchive archive,
      TableChange.Alter alter) {
    if (!(history.findVersion(writes.table(), writes.versionIndex())
        instanceof VersionLookup.Found(TableVersion version))) {
      return true;
    }
    DataLoss loss = new DataLoss(history, archive, version, alter);
    return writes.changes().stream()
        .flatMap(change -> Stream.ofNullable(change.after()))
        .anyMatch(row -> loss.findViolation(new RowCursor().reset(row)) != null);
  }
}
