package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.sql.query.Query;
import java.util.function.Consumer;

/**
 * A statement inside a transaction. The first one on a shard is held through a failover like any
 * other; a later one fails if its branch is lost.
 */
final class TransactionStatement extends PlannedCall {
  private final Transaction transaction;
  private final Query query;

  TransactionStatement(
      ShardClient shard,
      QueryPart part,
      Transaction transaction,
      long deadlineNanos,
      Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
    this.transaction = transaction;
    this.query = part.query();
  }

  @Override
  void attempt() {
    transaction.discardUnestablishedBranch(shard.getNumber());
    Transaction.Branch branch = transaction.findBranch(shard.getNumber());
    if (transaction.isEnded() || (branch != null && branch.isLost())) {
      failAsLost();
      return;
    }
    ServerLink primary = updatePlan() && checkColumnNames() ? findWritablePrimary() : null;
    if (primary != null) {
      long id = (branch == null ? transaction.beginBranch(shard, primary) : branch).id;
      sendToPrimary(
          primary, transaction.getReadMode(), null, id, /* beginsTransaction= */ branch == null);
    }
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {
    Transaction.Branch branch = transaction.findBranch(shard.getNumber());
    if (branch == null || (branch.established && response instanceof QueryResponse.NotPrimary)) {
      failAsLost();
      return;
    }
    if (response instanceof QueryResponse.Rows
        || response instanceof QueryResponse.Written
        || response instanceof QueryResponse.Failed) {
      branch.established = true;
      branch.needsCommit |= query.getKind() != PlanKind.SELECT;
    }
    super.handleResponse(source, response);
  }

  @Override
  boolean isSuperseded(ServerLink current) {
    return transaction.isEnded() || super.isSuperseded(current);
  }

  @Override
  void onFinished() {
    transaction.discardUnestablishedBranch(shard.getNumber());
  }

  /**
   * Fails the statement and returns false if a name in it meant another column on another shard.
   */
  private boolean checkColumnNames() {
    String name =
        shard.getContext().settings().allowsMultiShardWrites()
            ? transaction.recordTableUse(shard.getNumber(), query, getPlan().definition())
            : null;
    if (name != null) {
      fail(
          new SqlException(
              SqlError.SCHEMA_MISMATCH,
              "The transaction was rolled back because '%s' of table '%s' is not the same column on all its shards"
                  .formatted(name, query.getTableName())));
    }
    return name == null;
  }

  private void failAsLost() {
    fail(RoutingErrors.createTransactionLost(shard.getNumber()));
  }
}
