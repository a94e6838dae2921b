package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.leader.TableGates;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One COMMIT request. Whenever it has to wait, it starts again from {@link #run}. */
record CommitAttempt(WritePath path, RouterConnection connection, QueryRequest.Commit request)
    implements Runnable {
  /** The worker's results for a large transaction, whose tables nothing has written meanwhile. */
  private record PreparedCommit(@Nullable SqlException conflict, List<RowBatch> batches) {
    PreparedCommit(UniqueKeyCheck check) {
      this(check.findConflict(), check.encodeBatches());
    }
  }

  @Override
  public void run() {
    commit(null);
  }

  private void commit(@Nullable PreparedCommit prepared) {
    long correlationId = request.correlationId();
    if (!path.admit(connection, correlationId, requireNonNull(request.requestId()), this)) {
      return;
    }
    OpenTransaction transaction = connection.getTransactions().get(request.transactionId());
    if (transaction == null) {
      // Admission has shown that no earlier attempt is in the log, and none can enter it now.
      connection.respond(
          new QueryResponse.RolledBack(
              correlationId, OpenTransaction.createUnknownTransactionError()));
      return;
    }
    List<OpenTransaction.TableWrites> tableWrites = transaction.getTableWrites();
    for (String table : transaction.getChangeCountsByTable().keySet()) {
      if (path.getTerm().writeGates().waitIfHeld(table, this)
          || path.getTerm().waitUnlessProposable(this)) {
        return;
      }
    }
    if (transaction.needsConversion()) {
      WriteConversion.start(path, transaction, this);
      return;
    }
    SqlException conflict = transaction.getAbortReason();
    StorageBudget storage = path.getContext().rows().getBudget();
    if (conflict == null
        && !storage.hasRoomForWrite(transaction.getWrites().getGrowth().byteCount())) {
      if (storage.waitForMaintenance(this)) {
        return;
      }
      conflict = storage.createFullError(tableWrites.getLast().table());
    } else if (conflict == null) {
      if (prepared == null) {
        UniqueKeyCheck check = new UniqueKeyCheck(path, transaction);
        if (check.isLarge()) {
          checkKeysOnWorker(check);
          return;
        }
        prepared = new PreparedCommit(check);
      }
      conflict = prepared.conflict();
    }
    QueryResponse.Written result = new QueryResponse.Written(correlationId, 0, 0);
    if (conflict != null) {
      connection.respond(new QueryResponse.RolledBack(correlationId, conflict));
    } else if (tableWrites.isEmpty()) {
      confirmLocks(transaction, result);
      return;
    } else {
      path.commit(
          connection,
          requireNonNull(request.requestId()),
          result,
          requireNonNull(prepared).batches(),
          transaction.getWrites(),
          transaction.getMemory());
    }
    // The next owner of each lock reads this transaction's rows from the overlay.
    transaction.close();
  }

  /**
   * A deposed primary's locks have not excluded the next primary's writes. The transaction stays
   * open until the term is confirmed, so that a handover waits for it.
   */
  private void confirmLocks(OpenTransaction transaction, QueryResponse.Written result) {
    path.getTerm()
        .confirm(confirmed -> {
          connection.respond(
              confirmed
                  ? result
                  : StandInExecutor.createNotPrimary(
                      path.getContext().log(), request.correlationId(), false));
          transaction.close();
        });
  }

  /** Holds the tables' gates meanwhile, so that the outcome is still true when it returns. */
  private void checkKeysOnWorker(UniqueKeyCheck check) {
    TableGates gates = path.getTerm().writeGates();
    check.getTables().forEach(gates::acquire);
    StoreSnapshot snapshot = path.getContext().rows().takeSnapshot();
    path.getContext()
        .worker()
        .execute(() -> {
          PreparedCommit prepared = new PreparedCommit(check);
          path.getContext()
              .loop()
              .execute(() -> {
                snapshot.close();
                check.getTables().forEach(gates::release);
                commit(prepared);
              });
        });
  }
}
