package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.UniqueKeys;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StorageBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One COMMIT request. Whenever it has to wait, it starts again from {@link #run}. */
record CommitAttempt(WritePath path, RouterConnection connection, QueryRequest.Commit request)
    implements Runnable {
  @Override
  public void run() {
    long correlationId = request.correlationId();
    if (!path.admit(connection, correlationId, request.requestId(), this)) {
      return;
    }
    OpenTransaction transaction = connection.transactions().get(request.transactionId());
    if (transaction == null) {
      // Admission has shown that no earlier attempt is in the log, and none can enter it now.
      connection.respond(
          new QueryResponse.RolledBack(
              correlationId, OpenTransaction.createUnknownTransactionError()));
      return;
    }
    List<OpenTransaction.TableWrites> tableWrites = transaction.tableWrites();
    for (OpenTransaction.TableWrites writes : tableWrites) {
      if (path.term().writeGates().waitIfHeld(writes.table(), this)
          || path.term().waitUnlessProposable(this)) {
        return;
      }
    }
    SqlException conflict = transaction.abortReason();
    StorageBudget storage = path.context().state().rows().getBudget();
    if (conflict == null
        && !storage.hasRoomForWrite(transaction.writes().getGrowth().byteCount())) {
      if (storage.waitForMaintenance(this)) {
        return;
      }
      conflict = storage.createFullError(tableWrites.getLast().table());
    } else if (conflict == null) {
      conflict = findUniqueKeyConflict(tableWrites);
    }
    QueryResponse.Written result = new QueryResponse.Written(correlationId, 0, 0);
    if (conflict != null) {
      connection.respond(new QueryResponse.RolledBack(correlationId, conflict));
    } else if (tableWrites.isEmpty()) {
      connection.respond(result);
    } else {
      path.commit(
          connection,
          request.requestId(),
          result,
          tableWrites.stream().map(OpenTransaction.TableWrites::toBatch).toList(),
          transaction.writes(),
          transaction.getMemory());
    }
    // The next owner of each lock reads this transaction's rows from the overlay.
    transaction.close();
  }

  /** Locks cover primary keys, so another transaction may have taken a unique value meanwhile. */
  private @Nullable SqlException findUniqueKeyConflict(
      List<OpenTransaction.TableWrites> tableWrites) {
    Map<String, List<RowChange>> changesByTable = new HashMap<>();
    for (OpenTransaction.TableWrites writes : tableWrites) {
      changesByTable
          .computeIfAbsent(writes.table(), _ -> new ArrayList<>())
          .addAll(writes.changes());
    }
    RowStore rows = path.context().state().rows();
    try {
      changesByTable.forEach((table, changes) ->
          UniqueKeys.check(
              requireNonNull(rows.findTable(table)).getView(path.getLatestView()), changes));
      return null;
    } catch (SqlException e) {
      return new SqlException(
          SqlError.CONFLICT, "A concurrent transaction committed first: " + e.getMessage());
    }
  }
}
