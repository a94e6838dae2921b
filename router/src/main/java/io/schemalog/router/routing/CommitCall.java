package io.schemalog.router.routing;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import java.util.function.Consumer;

/** Commits one branch. If its outcome is lost, the next primary is asked under the same id. */
final class CommitCall extends ShardCall {
  private final Transaction.Branch branch;
  private final WriteSequence.Ticket ticket;
  private boolean answered;

  CommitCall(Transaction.Branch branch, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(branch.shard, deadlineNanos, listener);
    this.branch = branch;
    this.ticket = shard.getWrites().issueTicket();
  }

  @Override
  void attempt() {
    if (branch.isLost() && !isOutcomeUnknown()) {
      fail(RoutingErrors.createTransactionLost(shard.getNumber()));
      return;
    }
    ServerLink primary = findWritablePrimary();
    if (primary != null) {
      RequestId requestId = ticket.createRequestId(shard.getTerm());
      primary.send(new QueryRequest.Commit(beginAttempt(primary), branch.id, requestId));
    }
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {
    ticket.onResponse(response);
    answered =
        response instanceof QueryResponse.Written || response instanceof QueryResponse.RolledBack;
    handleCommonResponse(response);
  }

  @Override
  boolean isOutcomeUnknown() {
    return ticket.isOutcomeUnknown();
  }

  @Override
  void onAttemptLost() {
    ticket.onAttemptLost();
  }

  @Override
  void onFinished() {
    ticket.release();
    if (!answered) {
      // Releases the locks if the commit never started; otherwise the server ignores it.
      branch.rollBack();
    }
  }
}
