package io.schemalog.router.routing.mysql;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import java.util.function.Consumer;

/** Commits one branch on MySQL. It is sent once, since no server could tell its outcome later. */
public final class ForwardedCommit extends ShardCall {
  private final Transaction.Branch branch;
  private final RuleLease ruleLease;
  private boolean isLost;
  private boolean isCommitted;

  private ForwardedCommit(
      Transaction.Branch branch,
      RuleLease ruleLease,
      long deadlineNanos,
      Consumer<CallOutcome> listener) {
    super(
        branch.shard,
        deadlineNanos,
        outcome ->
            listener.accept(
                outcome instanceof Outcome.Written
                    ? new Outcome.Written(0, 0, false, /* hasChangedRow= */ branch.hasWritten)
                    : outcome));
    this.branch = branch;
    this.ruleLease = ruleLease;
  }

  public static void commit(
      QueryRouter router, Transaction transaction, Consumer<Outcome> listener) {
    QueryRouter.CommitCallFactory calls =
        (branch, deadlineNanos, part) ->
            new ForwardedCommit(branch, transaction.lease, deadlineNanos, part);
    if (!BranchProbe.isNeeded(transaction)) {
      router.commitBranches(transaction, calls, listener);
      return;
    }
    router.scheduleTick();
    BranchProbe.probeBranches(
        router,
        transaction,
        failure -> {
          if (failure == null) {
            router.commitBranches(transaction, calls, listener);
          } else {
            transaction.rollBack();
            listener.accept(new Outcome.Failed(failure));
          }
        });
  }

  @Override
  protected void attempt() {
    if (isLost) {
      fail(RoutingErrors.createOutcomeUnknown(shard.getNumber()));
    } else if (branch.isLost()) {
      fail(RoutingErrors.createExecutorLost(shard.getNumber(), "The transaction was rolled back"));
    } else if (checkRuleLease()) {
      branch.link.send(new QueryRequest.Commit(beginAttempt(branch.link), branch.id, null));
    }
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    isCommitted = response instanceof QueryResponse.Written;
    if (response instanceof QueryResponse.Unavailable(_, String reason)) {
      fail(
          new SqlException(
              SqlError.NO_PRIMARY,
              "The transaction was rolled back on shard %d: %s"
                  .formatted(shard.getNumber(), reason)));
    } else {
      handleCommonResponse(response);
    }
  }

  @Override
  protected RuleLease getRuleLease() {
    return ruleLease;
  }

  @Override
  protected boolean needsCommitLease() {
    return true;
  }

  @Override
  protected void onAttemptEnded(boolean answered) {
    if (!answered) {
      getLatestLink().cancelRead(getCorrelationId());
    }
  }

  @Override
  protected void onAttemptLost() {
    isLost = true;
  }

  @Override
  protected boolean isOutcomeUnknown() {
    return isLost;
  }

  @Override
  protected boolean isSuperseded(ServerLink current) {
    return false;
  }

  @Override
  protected boolean needsLeader() {
    return false;
  }

  @Override
  protected void onFinished() {
    if (!isLost && !isCommitted) {
      branch.rollBack();
    }
  }
}
