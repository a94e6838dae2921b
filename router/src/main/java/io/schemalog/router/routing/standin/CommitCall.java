package io.schemalog.router.routing.standin;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import java.util.function.Consumer;

/** Commits one branch. If its outcome is lost, the next primary is asked under the same id. */
public final class CommitCall extends ShardCall {
  private final Transaction.Branch branch;

  private boolean answered;

  private CommitCall(
      Transaction.Branch branch, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(branch.shard, deadlineNanos, listener);
    this.branch = branch;
  }

  public static void commit(
      QueryRouter router, Transaction transaction, Consumer<Outcome> listener) {
    router.commitBranches(transaction, CommitCall::new, listener);
  }

  @Override
  protected void attempt() {
    if (branch.isLost() && !isOutcomeUnknown()) {
      fail(RoutingErrors.createTransactionLost(shard.getNumber()));
      return;
    }
    ServerLink primary = findWritableLeader();
    if (primary != null) {
      RequestId requestId = createRequestId(primary);
      primary.send(new QueryRequest.Commit(beginAttempt(primary), branch.id, requestId));
    }
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {

    answered =
        response instanceof QueryResponse.Written || response instanceof QueryResponse.RolledBack;
    // The count tells WriteGatherer whether this commit had an effect.
    handleCommonResponse(
        response instanceof QueryResponse.Written
            ? new QueryResponse.Written(response.correlationId(), branch.affectedRows, 0)
            : response);
  }

  @Override
  protected void onFinished() {

    if (!answered) {
      // Releases the locks if the commit never started; otherwise the server ignores it.
      branch.rollBack();
    }
  }
}
