package io.schemalog.server.query;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.memory.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The transactions that are open in one term, and their locks. Owned by the event loop. */
final class TransactionRegistry {
  static final int MAX_OPEN_TRANSACTIONS = 10_000;

  private final EventLoop loop;
  private final MemoryBudget memory;
  private final LockTable locks = new LockTable();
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

  LockTable locks() {
    return locks;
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
    connection.transactions().put(transactionId, transaction);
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

  void abortUsersOf(SchemaChange change) {
    for (OpenTransaction transaction : List.copyOf(open)) {
      for (TableChange table : change.tables()) {
        if (transaction.usesTable(table.name())) {
          transaction.abort(OpenTransaction.createTableChangedError(table.name()));
        }
      }
    }
  }
}
