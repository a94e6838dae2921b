package io.schemalog.router.routing;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import java.util.function.Consumer;

/** Commits one branch. If its outcome is lost, the next primary is asked under the same id. */
public final class CommitCall extends ShardCall {
  private final Transaction.Branch branch;

  private boolean answered;

  private CommitCall(Transaction.Branch branch, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(branch.shard, deadlineNanos, listener);
    this.branch = branch;
  }

  public static void commit(QueryRouter router, Transaction transaction, Consumer<Outcome> listener) {
    router.commitBranches(transaction, CommitCall::new, listener);
  }

  @Override
  void attempt() {
    if (branch.isLost() && !isOutcomeUnknown()) {
      fail(RoutingErrors.createTransactionLost(shard.getNumber()));
      return;
    }
    ServerLink primary = findWritablePrimary();
    if (primary != null) {
      RequestId requestId = createRequestId(primary);
      primary.send(new QueryRequest.Commit(beginAttempt(primary), branch.id, requestId));
    }
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {

    answered =
        response instanceof QueryResponse.Written || response instanceof QueryResponse.RolledBack;
    // The count tells WriteGatherer whether this commit had an effect.
    handleCommonResponse(
        response instanceof QueryResponse.Written
            ? new QueryResponse.Written(response.correlationId(), branch.affectedRows, 0)
            : response);
  }

  @Override
  void onFinished() {

    if (!answered) {
      // Releases the locks if the commit never started; otherwise the server ignores it.
      branch.rollBack();
    }
  }
}
