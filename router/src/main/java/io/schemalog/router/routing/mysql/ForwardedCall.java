package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.RoutingMetrics;
import io.schemalog.router.routing.shard.SavedSetCache;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement on one MySQL shard, through any of its executors. MySQL cannot recognize a repeated
 * write, so a statement is sent again only if it has certainly had no effect. It runs for as long
 * as MySQL lets it: {@code query_timeout} limits only its wait for an executor, and that one's
 * silence.
 */
final class ForwardedCall extends ShardCall {
  /** A repeatable statement moves to another executor after this silence. */
  private static final long MAX_SILENT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The ticks between two attempts while the executor cannot resolve a version. */
  private static final int MISMATCH_RETRY_TICKS = 2;

  /** From then on, each such attempt goes to another executor. */
  private static final int MAX_MISMATCH_TICKS = 10;

  private static final int MAX_ARBITRARY_SHARD_TICKS = 20;

  /** A deadlock, and a lock wait under {@code innodb_rollback_on_timeout}. */
  private static final Set<Integer> ROLLBACK_ERRORS = Set.of(1213, 1205);

  private final ForwardedQuery query;
  private final TablePlanner planner;
  private final @Nullable Transaction transaction;
  private final @Nullable SessionLink session;
  private final long shortCommandBytes;
  private final ForwardedQuery.Receiver receiver;
  private final byte[] payload;
  private final RuleLease ruleLease;

  /** Whether the rules were still current when the first rows arrived. */
  private boolean hasTimelyRows;

  /** The end of a query's reply, which waits for the rules to be confirmed. */
  private QueryResponse.@Nullable LastChunk heldReply;

  private boolean readsReplica;
  private int triedMembers;
  private int replanCount;
  private int nextAttemptTick;
  private boolean hasChunks;
  private boolean isWriteLost;
  private boolean interrupted;
  private @Nullable Runnable alternative;
  private boolean isWaitLimited;

  /** Why the call is held, which is its error at the deadline. */
  private @Nullable SqlException obstacle;

  ForwardedCall(
      ShardClient shard,
      ForwardedQuery query,
      TablePlanner planner,
      QueryOptions options,
      long deadlineNanos,
      ForwardedQuery.Receiver receiver) {
    super(shard, deadlineNanos, outcome -> receiver.onFailure(((Outcome.Failed) outcome).error()));
    this.query = query;
    this.planner = planner;
    this.transaction = options.transaction();
    this.session = options.session();
    this.shortCommandBytes = options.shortCommandBytes();
    this.receiver = receiver;
    this.payload =
        query.payload().withRuleEpoch(planner.getPlacement().getRules().epoch()).encode();
    this.readsReplica = options.target().replica();
    RuleLease lease = planner.getPlacement().getRules().lease();
    if (transaction != null && transaction.lease.equals(RuleLease.UNLIMITED)) {
      transaction.lease = lease;
    }
    this.ruleLease = transaction == null ? lease : transaction.lease;
  }

  /**
   * Lets the call end without an outcome and run {@code onAbandoned}, if its shard has no primary.
   *
   * @param limitsWait whether a statement that takes long counts as such a shard
   */
  void setAlternative(boolean limitsWait, Runnable onAbandoned) {
    alternative = onAbandoned;
    isWaitLimited = limitsWait;
  }

  @Override
  protected void resume() {
    if (!isWaitLimited || getTickCount() < MAX_ARBITRARY_SHARD_TICKS || !tryAlternative()) {
      super.resume();
    }
  }

  private boolean tryAlternative() {
    if (alternative == null
        || isFinished()
        || hasChunks
        || interrupted
        || shard.getContext().loop().nanoTime() - getDeadlineNanos() >= 0) {
      return false;
    }
    shard.avoid();
    cancel();
    alternative.run();
    return true;
  }

  @Override
  protected void attempt() {
    if (heldReply != null) {
      if (checkRuleLease()) {
        handleResponse(getLatestLink(), heldReply);
      }
      return;
    }
    Transaction.Branch branch = null;
    if (transaction != null) {
      transaction.discardUnestablishedBranch(shard.getNumber());
      branch = transaction.findBranch(shard.getNumber());
    }
    Transaction.Branch reservation =
        session == null ? null : session.findReservation(shard, transaction != null);
    if (isWriteLost) {
      fail(RoutingErrors.createOutcomeUnknown(shard.getNumber()));
    } else if (reservation != null && reservation.isLost()) {
      fail(new SqlException(SqlError.CONNECTION_ABORTED, "its Schemalog server was lost"));
    } else if (transaction != null
        && (transaction.isEnded() || (branch != null && branch.isLost()))) {
      fail(RoutingErrors.createExecutorLost(shard.getNumber(), "The transaction was rolled back"));
    } else if (hasChunks) {
      fail(RoutingErrors.createExecutorLost(shard.getNumber(), "The result is incomplete"));
    } else if (interrupted) {
      fail(Refusals.createInterrupted());
    } else if (getTickCount() >= nextAttemptTick && checkRuleLease()) {
      Transaction.Branch owner = branch != null ? branch : reservation;
      ServerLink link =
          owner != null ? owner.link : shard.chooseExecutor(triedMembers, readsReplica);
      if (link == null) {
        // The next tick starts over with all of them.
        triedMembers = 0;
      } else if (link.isWritable()) {
        send(link, branch);
      }
    }
  }

  private void send(ServerLink link, Transaction.@Nullable Branch branch) {
    try {
      long viewIndex = planner.getViewIndex();
      List<PlannedTable> tables = planner.planTables(readsReplica);
      byte[] renamedPayload = planner.encodeStoredNames();
      byte[] sessionState =
          session == null
              ? QueryRequest.NO_SESSION
              : session.encodeRequest(shard, link, transaction != null);
      long transactionId = QueryRequest.AUTOCOMMIT;
      if (transaction != null) {
        link.extendKeepAlive();
        transactionId = (branch == null ? transaction.beginBranch(shard, link) : branch).id;
      }
      link.send(
          new QueryRequest.Execute(
              beginAttempt(link),
              tables,
              viewIndex,
              readsReplica ? ReadMode.REPLICA : ReadMode.READ_INDEX,
              /* requestId= */ null,
              transactionId,
              /* beginsTransaction= */ transaction != null && branch == null,
              query.settings(),
              renamedPayload == null ? payload : renamedPayload,
              ShardKeyLimits.NONE,
              sessionState));
    } catch (SqlException e) {
      fail(e);
    } catch (IllegalArgumentException e) {
      fail(
          new SqlException(
              SqlError.LIMIT_EXCEEDED, "The statement is too large: " + e.getMessage(), e));
    }
  }

  @Override
  public void onChunk(byte[] content, Runnable onConsumed) {
    hasTimelyRows = hasTimelyRows || ruleLease.isValid(shard.getContext().loop());
    hasChunks = true;
    receiver.onChunk(content, onConsumed);
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    SavedSetCache savedSets = shard.findSavedSets();
    if (savedSets != null && planner.getViewIndex() > 0) {
      savedSets.refreshIfDue();
    }
    switch (response) {
      case QueryResponse.LastChunk last when endsTransactionUnexpectedly(last) ->
          fail(
              RoutingErrors.createExecutorLost(
                  shard.getNumber(), "The transaction was rolled back"));
      case QueryResponse.LastChunk last when mayMissMovedRows() -> heldReply = last;
      case QueryResponse.Failed failed
          when failed.error().error() == SqlError.QUERY_INTERRUPTED
              && !interrupted
              && ruleLease.isRevoked(shard.getContext().loop()) ->
          fail(ruleLease.createError());
      case QueryResponse.LastChunk last -> {
        updateTransaction(source, last);
        if (session != null && last.report().length > 0) {
          session.onReport(shard, last.report());
        }
        cancel();
        receiver.onLastChunk(last.content());
      }
      case QueryResponse.DefinitionDiffers differs -> replan(differs);
      case QueryResponse.VersionRequired(_, String table) -> {
        if (savedSets != null) {
          savedSets.offerTo(source);
        }
        if (planner.tryRequireVersions()) {
          retry(RoutingMetrics.Retry.ROUTER_BEHIND);
        } else {
          awaitSavedChange(table);
        }
      }
      case QueryResponse.Unavailable(_, String reason) -> {
        obstacle =
            new SqlException(
                SqlError.NO_PRIMARY,
                "Shard %d could not run the statement within query_timeout: %s"
                    .formatted(shard.getNumber(), reason));
        if (hasReservation()) {
          // Only this server has the session's state.
          fail(obstacle);
        } else if (hasEstablishedBranch()) {
          fail(
              new SqlException(
                  SqlError.NO_PRIMARY,
                  "The transaction was rolled back on shard %d: %s"
                      .formatted(shard.getNumber(), reason)));
        } else if ((shard.isAvoided() && getTickCount() == 0) || !tryAlternative()) {
          triedMembers |= source.getMemberBit();
          source.avoid();
          retry(RoutingMetrics.Retry.NOT_PRIMARY);
        }
      }
      default -> handleCommonResponse(response);
    }
  }

  /**
   * After any other error that ends a transaction, a direct connection would be closed. A client
   * that kept this one would run the rest of its transaction in autocommit.
   */
  private boolean endsTransactionUnexpectedly(QueryResponse.LastChunk last) {
    return !last.isTransactionOpen()
        && hasEstablishedBranch()
        && !isDirect()
        && (hasChunks || !ROLLBACK_ERRORS.contains(ResultPackets.readErrorNumber(last.content())));
  }

  /** A request that was delayed after its check of the lease can run after rows have moved. */
  private boolean mayMissMovedRows() {
    return !query.payload().kind().isWrite()
        && planner.hasRoute()
        && !hasTimelyRows
        && !ruleLease.isValid(shard.getContext().loop());
  }

  @Override
  protected RuleLease getRuleLease() {
    return ruleLease;
  }

  private void updateTransaction(ServerLink source, QueryResponse.LastChunk last) {
    Transaction.Branch branch =
        transaction == null ? null : transaction.findBranch(shard.getNumber());
    if (branch != null && last.isTransactionOpen()) {
      source.extendKeepAlive();
      branch.established = true;
      branch.needsCommit |= query.sql().getKind() != PlanKind.SELECT;
      branch.settings = query.settings();
      requireNonNull(transaction).placement = planner.getPlacement();
      branch.hasWritten |= query.sql().getKind().isWrite();
    } else if (branch != null && branch.established) {
      requireNonNull(transaction).rollBack();
    }
  }

  private void replan(QueryResponse.DefinitionDiffers differs) {
    if (readsReplica) {
      // A definition alone does not show whether a replica's names mean what they do in the view.
      readsReplica = false;
      retry(RoutingMetrics.Retry.SERVER_BEHIND);
      return;
    }
    try {
      if (!planner.recordDefinition(differs)) {
        if (getTickCount() >= MAX_MISMATCH_TICKS) {
          // Another member may have a later history, or a connection to that MySQL server.
          triedMembers |= getLatestLink().getMemberBit();
        }
        awaitSavedChange(differs.table());
      } else if (++replanCount > ShardCall.MAX_REPLAN_COUNT) {
        fail(RoutingErrors.createTooManyChanges(differs.table(), shard.getNumber()));
      } else {
        retry(RoutingMetrics.Retry.ROUTER_BEHIND);
      }
    } catch (SqlException e) {
      fail(e);
    }
  }

  private void awaitSavedChange(String table) {
    nextAttemptTick = getTickCount() + MISMATCH_RETRY_TICKS;
    obstacle = RoutingErrors.createUnsavedChange(table, shard.getNumber());
  }

  @Override
  public void interrupt() {
    interrupted = true;
    super.interrupt();
  }

  @Override
  protected void onAttemptEnded(boolean answered) {
    if (!answered) {
      getLatestLink().cancelRead(getCorrelationId());
    }
  }

  @Override
  protected void onAttemptLost() {
    isWriteLost = isAutocommitWrite();
  }

  @Override
  protected boolean isOutcomeUnknown() {
    return isWriteLost;
  }

  @Override
  protected boolean isSuperseded(ServerLink current) {
    if (transaction != null && transaction.isEnded()) {
      return true;
    }
    return current.getSilentNanos() >= MAX_SILENT_NANOS
        && !current.isResponsive()
        && !isAutocommitWrite()
        && !hasChunks
        && !hasEstablishedBranch()
        && !hasReservation()
        && shard.chooseExecutor(current.getMemberBit(), readsReplica) != null;
  }

  @Override
  protected boolean needsLeader() {
    return false;
  }

  @Override
  protected boolean needsCommitLease() {
    return isAutocommitWrite();
  }

  @Override
  protected boolean isCommittedByExecutor() {
    return isAutocommitWrite() && !isDirect();
  }

  @Override
  protected SqlException createTimeoutError() {
    return obstacle != null
        ? obstacle
        : new SqlException(
            SqlError.NO_PRIMARY,
            "No server of shard " + shard.getNumber() + " has answered within query_timeout");
  }

  @Override
  protected long getShortCommandBytes() {
    return shortCommandBytes;
  }

  @Override
  protected void onFinished() {
    if (transaction != null) {
      transaction.discardUnestablishedBranch(shard.getNumber());
    }
  }

  private boolean isAutocommitWrite() {
    return (transaction == null && query.payload().kind().isWrite()) || isDirect();
  }

  private boolean isDirect() {
    return session != null && session.isDirect();
  }

  private boolean hasReservation() {
    return session != null && session.findReservation(shard, transaction != null) != null;
  }

  private boolean hasEstablishedBranch() {
    Transaction.Branch branch =
        transaction == null ? null : transaction.findBranch(shard.getNumber());
    return branch != null && branch.established;
  }
}
