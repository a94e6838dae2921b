package io.schemalog.router.routing.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.router.forwarding.RuleLease;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to one shard, through all its attempts. It has no timer of its own: the router's tick
 * enforces its deadline.
 *
 * <pre>
 * HELD      -> IN_FLIGHT  an attempt found a server
 * HELD      -> SUSPENDED  it needs the tracker first
 * IN_FLIGHT -> HELD       any response, a closed connection or a superseded server
 * SUSPENDED -> HELD       the tracker answered
 * any       -> FINISHED   an outcome, the deadline or cancellation
 * </pre>
 */
public abstract class ShardCall extends CallList.Node implements ServerLink.Receiver {
  /** A table that changes more often than this during one statement gets a retryable error. */
  public static final int MAX_REPLAN_COUNT = 32;

  private enum State {
    HELD,
    IN_FLIGHT,
    SUSPENDED,
    FINISHED
  }

  protected final ShardClient shard;
  private final long deadlineNanos;
  private final Consumer<CallOutcome> listener;
  private WriteSequence.@Nullable PendingWrite pendingWrite;
  private State state = State.HELD;
  private @Nullable ServerLink link;
  private long correlationId;
  private long attemptTerm;
  private int tickCount;
  private long fenceNanos;

  /** Null unless the latest attempt commits only on these. */
  private @Nullable CommitConnections commitConnections;

  protected ShardCall(ShardClient shard, long deadlineNanos, Consumer<CallOutcome> listener) {
    this.shard = shard;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
  }

  /** Sends the request, suspends, finishes, or does nothing and so stays held. */
  protected abstract void attempt();

  /** Handles the response to the latest attempt. The call is held again by then. */
  protected abstract void handleResponse(ServerLink source, QueryResponse response);

  /** Returns {@code QueryOptions.shortCommandBytes} of the statement that waits for this call. */
  protected long getShortCommandBytes() {
    return 0;
  }

  /** Called when the attempt in flight is answered, lost or cancelled. */
  protected void onAttemptEnded(boolean answered) {}

  /** Called once, before the listener. */
  protected void onFinished() {}

  /**
   * Returns whether the shard's leader runs the request. If not, an attempt in flight outlasts the
   * deadline for as long as its server answers pings.
   */
  protected boolean needsLeader() {
    return true;
  }

  /**
   * Returns whether the request commits on MySQL. If its answer is lost, the call then ends only
   * when the executor's lease can no longer give it an effect.
   */
  protected boolean needsCommitLease() {
    return false;
  }

  /** Returns whether only a {@code COMMIT} of the executor can give the request an effect. */
  protected boolean isCommittedByExecutor() {
    return needsCommitLease();
  }

  /** Returns the lease of the placement rules by which the request has come to this shard. */
  protected RuleLease getRuleLease() {
    return RuleLease.UNLIMITED;
  }

  /** Returns whether an attempt may begin. If not, the call stays held or has failed. */
  protected final boolean checkRuleLease() {
    if (getRuleLease().isValid(shard.getContext().loop())) {
      return true;
    } else if (getRuleLease().isRevoked(shard.getContext().loop())) {
      fail(getRuleLease().createError());
    }
    return false;
  }

  /** Keeps the attempt in flight from committing, if its rules may no longer be used. */
  final void cancelIfRevoked() {
    if (state == State.IN_FLIGHT
        && needsCommitLease()
        && getRuleLease().isRevoked(shard.getContext().loop())) {
      requireNonNull(link).cancelRead(correlationId);
    }
  }

  /** Returns the error of a call without effect that no server has answered by its deadline. */
  protected SqlException createTimeoutError() {
    return RoutingErrors.createNoPrimary(shard.getNumber());
  }

  /** Returns whether an earlier attempt may have had an effect, so that 40001 would be wrong. */
  protected boolean isOutcomeUnknown() {
    return pendingWrite != null && pendingWrite.isOutcomeUnknown();
  }

  /** Returns the id for an attempt that can take effect. All attempts of a call are one request. */
  protected final RequestId createRequestId(ServerLink target) {
    if (pendingWrite == null) {
      pendingWrite = shard.getWrites().beginWrite();
    }
    return pendingWrite
        .createRequestId(shard.getTerm())
        .withDeadline(target.convertDeadline(getWriteDeadlineNanos()));
  }

  /**
   * Returns the time from which no server may log the write, since the client will read its outcome
   * after error 9005. The margin lets a refusal arrive first.
   */
  private long getWriteDeadlineNanos() {
    return deadlineNanos - shard.getContext().settings().queryTimeout().toNanos() / 20;
  }

  /** Returns whether to stop waiting for the attempt on {@code current}. */
  protected boolean isSuperseded(ServerLink current) {
    return shard.getTerm() > attemptTerm;
  }

  public final void start() {
    boolean exceedsShare = getShortCommandBytes() > 0 && shard.exceedsMemoryShare();
    shard.getCalls().add(this);
    shard.addWaitingBytes(getShortCommandBytes());
    if (shard.getCalls().size() > ShardClient.MAX_CALL_COUNT) {
      failAsOverloaded(ShardClient.MAX_CALL_COUNT + " statements are waiting");
    } else if (exceedsShare) {
      failAsOverloaded("its waiting statements hold its share of router_heap");
    } else {
      runGuarded(this::attempt);
    }
  }

  /** An exception must end this call, or every tick would throw it again ahead of other calls. */
  private void runGuarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      SqlException error = RoutingErrors.toSqlException(e);
      if (!isOutcomeUnknown()) {
        fail(error);
      }
    }
  }

  /** Sends a held call, or moves one whose server is superseded. */
  protected void resume() {
    if (state == State.HELD) {
      if (!awaitsFence()) {
        runGuarded(this::attempt);
      }
    } else if (state == State.IN_FLIGHT && isSuperseded(requireNonNull(link))) {
      link.removeReceiver(correlationId);
      onConnectionLost();
    }
  }

  protected final long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Ends the call with error 1317, unless its server may still give it an effect. */
  public void interrupt() {
    if (state == State.IN_FLIGHT) {
      requireNonNull(link).cancelRead(correlationId);
    } else if (!isOutcomeUnknown()) {
      fail(Refusals.createInterrupted());
    }
  }

  /** Returns the number of the router's ticks since the call started. */
  protected final int getTickCount() {
    return tickCount;
  }

  final void onTick(long nowNanos) {
    tickCount++;
    if (state == State.IN_FLIGHT) {
      renewCommitLease();
    }
    if (state == State.FINISHED
        || nowNanos - deadlineNanos < 0
        || outlastsDeadline()
        || awaitsFence()) {
      resume();
      return;
    }
    boolean serverAnswers = state == State.IN_FLIGHT && requireNonNull(link).isResponsive();
    if (state == State.IN_FLIGHT) {
      onAttemptLost();
    }
    if (isOutcomeUnknown()) {
      fail(RoutingErrors.createOutcomeUnknown(shard.getNumber()));
    } else if (serverAnswers) {
      failAsOverloaded("the statement did not finish within query_timeout");
    } else if (!getRuleLease().isValid(shard.getContext().loop())) {
      fail(getRuleLease().createError());
    } else {
      fail(createTimeoutError());
    }
  }

  private void renewCommitLease() {
    if (needsCommitLease()) {
      ServerLink target = requireNonNull(link);
      shard.cancelRevokedCalls();
      if (getRuleLease().isValid(shard.getContext().loop())) {
        target.renewCommitLease();
      }
      fenceNanos = target.getFenceNanos();
    }
  }

  private boolean awaitsFence() {
    return needsCommitLease()
        && (state == State.IN_FLIGHT || isOutcomeUnknown())
        && shard.getContext().loop().nanoTime() - fenceNanos < 0
        && (commitConnections == null || !commitConnections.verifyEnded());
  }

  private boolean outlastsDeadline() {
    return state == State.IN_FLIGHT
        && !needsLeader()
        && (requireNonNull(link).isResponsive()
            || link.getSilentNanos() < shard.getContext().settings().queryTimeout().toNanos());
  }

  @Override
  public final void onResponse(ServerLink source, QueryResponse response) {
    state = State.HELD;
    onAttemptEnded(true);
    if (pendingWrite != null) {
      pendingWrite.onResponse(response);
    }
    handleResponse(source, response);
  }

  @Override
  public final void onConnectionLost() {
    if (state == State.IN_FLIGHT) {
      state = State.HELD;
      onAttemptEnded(false);
      onAttemptLost();
      fenceNanos = requireNonNull(link).getFenceNanos();
      if (!awaitsFence()) {
        retry(RoutingMetrics.Retry.ATTEMPT_LOST);
      }
    }
  }

  /** Ends the call without telling its listener. */
  public final void cancel() {
    if (state == State.FINISHED) {
      return;
    }
    if (state == State.IN_FLIGHT) {
      requireNonNull(link).removeReceiver(correlationId);
      onAttemptEnded(false);
    }
    state = State.FINISHED;
    shard.getCalls().remove(this);
    shard.addWaitingBytes(-getShortCommandBytes());
    if (pendingWrite != null) {
      pendingWrite.release();
    }
    onFinished();
  }

  protected final void finish(CallOutcome outcome) {
    if (state != State.FINISHED) {
      cancel();
      listener.accept(outcome);
    }
  }

  public final void fail(SqlException error) {

    finish(new Outcome.Failed(error));
  }

  protected final void failAsOverloaded(String reason) {
    fail(RoutingErrors.createOverloaded(shard.getNumber(), reason));
  }

  public final boolean isFinished() {
    return state == State.FINISHED;
  }

  protected final void retry(RoutingMetrics.Retry reason) {
    shard.getContext().metrics().countRetry(reason);
    attempt();
  }

  /** Starts an attempt on {@code target}, and returns the correlation id for its request. */
  protected final long beginAttempt(ServerLink target) {
    state = State.IN_FLIGHT;
    link = target;
    attemptTerm = shard.getTerm();
    commitConnections = isCommittedByExecutor() ? target.getCommitConnections() : null;
    renewCommitLease();
    correlationId = target.addReceiver(this);
    return correlationId;
  }

  /** Returns the server that is to answer the attempt in flight, if there is one. */
  protected final @Nullable ServerLink findLinkInFlight() {
    return state == State.IN_FLIGHT ? link : null;
  }

  /** Returns the server of the latest attempt. */
  protected final ServerLink getLatestLink() {
    return requireNonNull(link);
  }

  /** Returns the correlation id of the latest attempt. */
  protected final long getCorrelationId() {
    return correlationId;
  }

  /** Returns the leader if it can take a request now. Otherwise the call is held or has failed. */
  protected final @Nullable ServerLink findWritableLeader() {
    ServerLink leader = shard.findPrimary();
    if (leader == null) {
      holdForLeader();
      return null;
    }
    return leader.isWritable() ? leader : null;
  }

  protected final void holdForLeader() {
    if (!shard.markUnavailable() && !isOutcomeUnknown()) {
      fail(RoutingErrors.createNoPrimary(shard.getNumber()));
    }
  }

  /** Handles the responses that mean the same for every kind of call. */
  protected final void handleCommonResponse(QueryResponse response) {
    switch (response) {
      case QueryResponse.Written written -> {
        shard.markAvailable();
        finish(new Outcome.Written(written, /* isInsertIdGenerated= */ false));
      }
      case QueryResponse.Failed failed -> fail(failed.error());
      case QueryResponse.RolledBack rolledBack -> fail(rolledBack.error());
      case QueryResponse.RequestTooOld _ ->
          fail(RoutingErrors.createOutcomeUnknown(shard.getNumber()));
      case QueryResponse.Clock _ -> {
        if (shard.getContext().loop().nanoTime() - getWriteDeadlineNanos() < 0) {
          attempt();
        } else {
          failAsOverloaded("the statement did not finish within query_timeout");
        }
      }
      case QueryResponse.NotPrimary redirect -> followRedirect(redirect);
      case QueryResponse.ServerBehind _ -> holdForLeader();
      case QueryResponse.Overloaded _ -> {
        if (!isOutcomeUnknown()) {
          failAsOverloaded("its server shed the statement");
        }
      }
      default -> fail(RoutingErrors.createUnexpectedResponse(response));
    }
  }

  /** Suspends the call until the tracker completes {@code future}. */
  protected final <T> void suspendUntil(CompletableFuture<T> future, Consumer<T> continuation) {
    state = State.SUSPENDED;
    future.whenCompleteAsync(
        (value, failure) -> {
          if (state == State.SUSPENDED) {
            // After a failure the call stays held, and asks again at the next tick.
            state = State.HELD;
            if (failure == null) {
              runGuarded(() -> continuation.accept(value));
            }
          }
        },
        shard.getContext().loop());
  }

  /** An attempt will get no response, although the server may have executed it. */
  protected void onAttemptLost() {
    if (pendingWrite != null) {
      pendingWrite.onAttemptLost();
    }
  }

  private void followRedirect(QueryResponse.NotPrimary redirect) {
    shard.getContext().metrics().countRetry(RoutingMetrics.Retry.NOT_PRIMARY);
    if (shard.observePrimary(redirect.term(), redirect.primaryMember())) {
      shard.resumeCalls();
    } else if (shard.getTerm() > attemptTerm) {
      attempt();
    } else {
      holdForLeader();
    }
  }
}
