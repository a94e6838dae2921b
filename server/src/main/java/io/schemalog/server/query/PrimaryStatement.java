package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.execution.Execution;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.RowPredicate;
import io.schemalog.server.storage.LargeWrites;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SortedView;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write, a locking read, or any statement of a transaction. Whenever it has to wait it starts
 * again from {@link #run}, so every check holds in the event in which it takes effect.
 */
final class PrimaryStatement extends StatementRun implements Runnable {
  private final WritePath path;
  private final PlanKind kind;
  private @Nullable OpenTransaction transaction;
  private @Nullable StoredTable table;
  private boolean confirmed;
  private boolean holdsGate;
  private boolean wasRolledBack;
  private boolean mayTakeSnapshot;
  private @Nullable LockWait lockWait;
  private EventLoop.@Nullable Timer suspensionTimer;
  private @Nullable RowPredicate predicate;

  /** The keys that the latest result locks, if a transaction takes many. */
  private @Nullable Set<HashedKey> storageKeys;

  PrimaryStatement(
      StandInExecutor service,
      WritePath path,
      RouterConnection connection,
      QueryRequest.Execute request,
      PlanKind kind) {
    super(service, connection, request);
    this.path = path;
    this.kind = kind;
    this.transaction = connection.getTransactions().get(request.transactionId());
  }

  @Override
  public void run() {
    if (!path.admit(connection, request.correlationId(), request.requestId(), this)
        || !joinTransaction()) {
      return;
    }
    if (!kind.isWrite() && connection.waitIfCongested(this)) {
      return;
    }
    boolean locking = kind != PlanKind.SELECT;
    if (!locking
        && !mayTakeSnapshot
        && (requireNonNull(transaction).getSnapshot() == null
            || transaction.hasUncommittedValues(request.table(), path.getContext().state()))) {
      awaitLoggedWrites();
      return;
    }
    if (locking
        && (path.getTerm().writeGates().waitIfHeld(request.table(), this)
            || path.getTerm().waitUnlessProposable(this))) {
      return;
    }
    if (kind.isWrite() && transaction == null && path.getContext().log().isOverloaded()) {
      connection.respond(new QueryResponse.Overloaded(request.correlationId()));
      return;
    }
    table = path.getContext().rows().findTable(request.table());
    QueryResponse refusal = findRefusal(table);
    if (refusal instanceof QueryResponse.ServerBehind && !confirmed) {
      // Either this primary is deposed, or it has yet to apply what a replica has announced.
      confirmed = true;
      path.getTerm().confirm(_ -> run());
    } else if (refusal != null) {
      connection.respond(refusal);
      if (transaction != null && request.beginsTransaction()) {
        transaction.close();
      }
    } else {
      executeOn(requireNonNull(table), locking);
    }
  }

  /**
   * A commit releases its locks when it is logged, so this transaction may already have seen writes
   * that are not applied yet. A snapshot must have them, and a read must not return them earlier.
   */
  private void awaitLoggedWrites() {
    path.awaitStable(stable -> {
      if (stable) {
        mayTakeSnapshot = true;
        run();
      } else {
        connection.respond(
            StandInExecutor.createNotPrimary(
                path.getContext().log(), request.correlationId(), false));
      }
    });
  }

  private void executeOn(StoredTable table, boolean locking) {
    if (locking ? table.isBuilding() : table.getLayout().isRekeying()) {
      table.awaitBuild(this);
      return;
    }
    if (transaction != null) {
      transaction.recordUse(request.table(), table.getLayout().getVersion().definition());
      if (transaction.findPendingConverter(request.table()) != null) {
        WriteConversion.start(path, transaction, this);
        return;
      }
    }
    if (!locking) {
      readSnapshot(requireNonNull(transaction), table);
      return;
    }
    SortedView latest = path.getLatestView();
    if (!execute(
        table.getView(transaction == null ? latest : transaction.getWrites().overlay(latest)))) {
      // No other write may change the table before this statement's slices have finished.
      path.getTerm().writeGates().acquire(request.table());
      holdsGate = true;
      suspensionTimer = path.scheduleSuspension(request.requestId());
    }
  }

  /** {@link LockTable#release} wakes every waiter of a row unless one takes its lock at once. */
  @Override
  boolean mustYield() {
    return (transaction != null && lockWait != null)
        ? service.getFirstStepBudget().exceedsHardLimit()
        : super.mustYield();
  }

  private void readSnapshot(OpenTransaction transaction, StoredTable table) {
    ReadSnapshot snapshot = transaction.getSnapshot();
    if (snapshot == null) {
      snapshot = new ReadSnapshot(path.getContext().rows());
      transaction.setSnapshot(snapshot);
    }
    if (snapshot.canRead(table.getLayout())) {
      execute(snapshot.openTable(table, transaction.getWrites()));
    } else {
      rollBack(OpenTransaction.createTableChangedError(request.table()));
    }
  }

  /** Finds or begins the request's transaction, and returns whether the statement may proceed. */
  private boolean joinTransaction() {
    if (request.transactionId() == QueryRequest.AUTOCOMMIT) {
      if (kind.isWrite() && request.requestId() == null) {
        connection.respond(
            new QueryResponse.Failed(
                request.correlationId(),
                new SqlException(
                    SqlError.INTERNAL_ERROR, "An autocommit write has no request id")));
        return false;
      }
      return true;
    }
    if (transaction == null) {
      TransactionRegistry registry = path.getTransactions();
      if (!request.beginsTransaction() || wasRolledBack) {
        rollBack(OpenTransaction.createUnknownTransactionError());
        return false;
      } else if (registry.isFull()) {
        connection.respond(new QueryResponse.Overloaded(request.correlationId()));
        return false;
      } else if (registry.isDraining()) {
        Set<Long> deferredIds = connection.getDeferredTransactionIds();
        deferredIds.add(request.transactionId());
        path.getTerm()
            .retryShortly(() -> {
              wasRolledBack = !deferredIds.remove(request.transactionId());
              run();
            });
        return false;
      }
      transaction = registry.begin(connection, request.transactionId());
    }
    SqlException abortReason = transaction.getAbortReason();
    if (abortReason != null) {
      rollBack(abortReason);
    }
    return abortReason == null;
  }

  @Override
  void onError(SqlException error) {
    if (!finishExecution()) {
      return;
    }
    if (transaction != null
        && (error.error() == SqlError.OVERLOADED || error.error() == SqlError.CONFLICT)) {
      // Their SQLSTATE tells clients to start the transaction again.
      rollBack(error);
    } else {
      path.respondWhenStable(connection, new QueryResponse.Failed(request.correlationId(), error));
    }
  }

  @Override
  void onExecuted(Execution execution) {
    if (transaction != null
        && kind != PlanKind.SELECT
        && request.readMode() != ReadMode.READ_COMMITTED) {
      predicate = execution.createPredicate(request.parameters());
    }
  }

  @Override
  void onResult(ExecutionResult result) {
    if (holdsGate && transaction != null && LargeWrites.isLarge(result.lockedKeys().size())) {
      LockKeyCollector.collectKeys(
          path.getContext().slices(),
          requireNonNull(table).getLayout(),
          result,
          getMemory(),
          keys -> {
            storageKeys = keys;
            stageResult(result);
          });
    } else {
      stageResult(result);
    }
  }

  private void stageResult(ExecutionResult result) {
    if (holdsGate && result instanceof ExecutionResult.Changes changes) {
      WriteStaging staging = createStaging(changes);
      staging.runInSlices(path.getContext().slices(), getMemory(), () -> finish(result, staging));
    } else {
      finish(result, null);
    }
  }

  private WriteStaging createStaging(ExecutionResult.Changes changes) {
    return new WriteStaging(
        path, transaction, request.table(), requireNonNull(table).getLayout(), changes);
  }

  private void finish(ExecutionResult result, @Nullable WriteStaging staged) {
    Set<HashedKey> keys = storageKeys;
    storageKeys = null;
    if (!finishExecution()) {
      return;
    }
    StoredTable table = requireNonNull(this.table);
    WorkMeter meter = WorkMeter.createForLockCheck();
    LockTable.RowLock conflict =
        path.getTransactions()
            .findConflict(
                request.table(), table.getLayout(), result, keys, predicate, transaction, meter);
    service.getFirstStepBudget().recordStep(request.table(), meter.getTotalWork());
    long byteCount =
        OpenTransaction.measureBytes(result) + (predicate == null ? 0 : predicate.getSizeBytes());
    int maxBytes = path.getContext().memory().getLimits().statementBytes();
    if (conflict != null) {
      waitForLock(conflict);
    } else if (result instanceof ExecutionResult.Changes changes
        && !request.reservedKeys().covers(changes.autoIncrementLimitsByShard())) {
      path.respondWhenStable(
          connection,
          new QueryResponse.UnconfirmedKeys(
              request.correlationId(), changes.autoIncrementLimitsByShard()));
    } else if (byteCount + (transaction == null ? 0 : transaction.sizeBytes()) > maxBytes) {
      onError(OpenTransaction.createTooLargeError(maxBytes));
    } else {
      finishWithinBudget(table, result, keys, staged, byteCount);
    }
  }

  /** A statement that the memory budget refuses leaves its transaction's charge as it was. */
  private void finishWithinBudget(
      StoredTable table,
      ExecutionResult result,
      @Nullable Set<HashedKey> keys,
      @Nullable WriteStaging staged,
      long byteCount) {
    Reservation memory = transaction != null ? transaction.getMemory() : getMemory();
    long earlierBytes = memory.getSizeBytes();
    WriteSet writes = transaction == null ? WriteSet.EMPTY : transaction.getWrites();
    try {
      if (result instanceof ExecutionResult.Changes changes) {
        memory.reserve(byteCount);
        writes = stageWrites(changes, staged, memory);
      } else if (transaction != null) {
        memory.reserve(byteCount);
        transaction.reserveReadKeys();
        ReadSnapshot snapshot = transaction.getSnapshot();
        if (snapshot != null) {
          // Reads the snapshot, which throws if it was aborted.
          snapshot.recordColumns(table.getLayout(), (ExecutionResult.Rows) result, keys);
        }
      }
    } catch (SqlException e) {
      memory.release(memory.getSizeBytes() - earlierBytes);
      if (e.error() != SqlError.TABLE_FULL
          || !path.getContext().rows().getBudget().waitForMaintenance(this)) {
        onError(e);
      }
      return;
    }
    if (predicate != null) {
      path.getTransactions()
          .getPredicateLocks()
          .acquire(request.table(), predicate, requireNonNull(transaction));
    }
    boolean isDirty =
        transaction != null
            && result instanceof ExecutionResult.Changes changes
            && new DirtyReadCheck(path, service.getExecutor(), request, table)
                .checkWrite(transaction, changes);
    if (transaction != null) {
      transaction.addStatement(request.table(), table.getLayout(), result, keys, byteCount, writes);
    }
    switch (result) {
      case ExecutionResult.Rows rows -> finishRead(rows);
      case ExecutionResult.Changes changes -> finishWrite(table, changes, writes, memory, isDirty);
    }
  }

  /** Returns the transaction's writes with the statement's, or throws if they must not be made. */
  private WriteSet stageWrites(
      ExecutionResult.Changes result, @Nullable WriteStaging staged, Reservation memory) {
    WriteSet writes = (staged != null ? staged : createStaging(result)).finish(memory);
    StorageBudget storage = path.getContext().rows().getBudget();
    long growthBytes = writes.getGrowth().byteCount();
    boolean storesRows = kind != PlanKind.DELETE && !result.changes().isEmpty();
    if (storesRows && !(storage.hasRoomForWrite(growthBytes) && storage.hasRoomForUpdates())) {
      throw storage.createFullError(request.table());
    }
    return writes;
  }

  /** Releases the gate, and returns false if what happened between slices voids the execution. */
  private boolean finishExecution() {
    if (transaction != null && request.readMode() == ReadMode.READ_COMMITTED) {
      transaction.closeSnapshot();
    }
    if (suspensionTimer != null) {
      suspensionTimer.cancel();
    }
    if (holdsGate) {
      holdsGate = false;
      path.getTerm().writeGates().release(request.table());
    }
    if (!path.getTerm().isActive()
        || connection.isClosed()
        || !path.prepareProposal(request.requestId())
        || (kind != PlanKind.SELECT && !path.getContext().log().canPropose())
        || (transaction != null && transaction.getAbortReason() != null)) {
      run();
      return false;
    }
    return true;
  }

  private void finishRead(ExecutionResult.Rows rows) {
    QueryResponse response = createResponse(path.getTerm().number(), rows);
    if (kind == PlanKind.SELECT) {
      // The term was confirmed before the snapshot was taken.
      connection.respond(response);
    } else {
      path.respondWhenStable(connection, response);
    }
  }

  private void finishWrite(
      StoredTable table,
      ExecutionResult.Changes result,
      WriteSet writes,
      Reservation memory,
      boolean isDirty) {
    List<RowChange> changes = result.changes();

    table.raiseAutoIncrement(result.highestAutoIncrement());
    QueryResponse.Written written =
        new QueryResponse.Written(
            request.correlationId(),
            result.affectedRows(),
            result.lastInsertId(),
            changes.isEmpty() && result.affectedRows() > 0);
    if (transaction == null && changes.isEmpty()) {
      memory.close();
    }
    if (changes.isEmpty() || isDirty) {
      path.respondWhenStable(connection, written);
    } else if (transaction != null) {
      // Provisional: the commit is logged after whatever this has read, and fails if that does.
      connection.respond(written);
    } else {
      RowBatch batch =
          new OpenTransaction.TableWrites(request.table(), table.getVersion().index(), changes)
              .toBatch();
      path.commit(
          connection, requireNonNull(request.requestId()), written, List.of(batch), writes, memory);
    }
  }

  private void waitForLock(LockTable.RowLock lock) {
    // The next execution computes it again, and nothing is charged for its row meanwhile.
    predicate = null;
    if (lockWait == null) {
      lockWait =
          new LockWait(
              path, connection, request.correlationId(), transaction, this, this::rollBack);
    }
    lockWait.waitFor(lock);
  }

  private void rollBack(SqlException reason) {
    connection.respond(new QueryResponse.RolledBack(request.correlationId(), reason));
    if (transaction != null) {
      transaction.close();
    }
  }
}
