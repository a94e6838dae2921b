package io.schemalog.router.routing.standin;

import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardClient;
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
  protected void attempt() {
    transaction.discardUnestablishedBranch(shard.getNumber());
    Transaction.Branch branch = transaction.findBranch(shard.getNumber());
    if (transaction.isEnded() || (branch != null && branch.isLost())) {
      failAsLost();
      return;
    }
    ServerLink primary = updatePlan() ? findWritableLeader() : null;
    if (primary != null) {
      primary.extendKeepAlive();
      long id = (branch == null ? transaction.beginBranch(shard, primary) : branch).id;
      sendToPrimary(
          primary, transaction.getReadMode(), null, id, /* beginsTransaction= */ branch == null);
    }
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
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
    if (response instanceof QueryResponse.Written written && !written.isMatchOnly()) {
      branch.affectedRows += written.affectedRows();
    }
    super.handleResponse(source, response);
  }

  @Override
  protected boolean isSuperseded(ServerLink current) {
    return transaction.isEnded() || super.isSuperseded(current);
  }

  @Override
  protected void onFinished() {
    transaction.discardUnestablishedBranch(shard.getNumber());
  }

  private void failAsLost() {
    fail(RoutingErrors.createTransactionLost(shard.getNumber()));
  }
}
