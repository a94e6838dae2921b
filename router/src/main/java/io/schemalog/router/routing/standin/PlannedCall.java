package io.schemalog.router.routing.standin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanCost;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.router.routing.TableStates;
import io.schemalog.router.routing.TableUses;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.RoutingMetrics;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.merge.PositionalInserts;
import io.schemalog.tracker.ConfirmedTable;
import io.schemalog.tracker.ShardView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call that runs a plan: the router's side of the query guard. Each request is stamped from the
 * same view and definition that its plan was built from.
 */
abstract class PlannedCall extends ShardCall {

  private final QueryPart part;
  private final byte[] parameters;
  private @Nullable QueryPlan plan;
  private @Nullable ConfirmedTable confirmed;
  private long viewSchemaIndex;
  private long minimumSchemaIndex;
  private ShardKeyLimits reservedKeys = ShardKeyLimits.NONE;
  private int replanCount;
  private int reservedBytes;

  PlannedCall(
      ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, deadlineNanos, listener);
    this.part = part;
    this.parameters = part.query().encodeParameters(part.countFoundRows());
  }

  /** Plans against the current view. If it returns false, the call is not to be sent now. */
  final boolean updatePlan() {
    ShardView view = shard.getContext().view().getShardView(shard.getNumber());
    if (view == null) {
      holdForLeader();
      return false;
    }
    Query query = part.query();
    TableDefinition definition = view.findTable(query.getTableName());
    if (definition == null) {
      confirmError(
          RoutingErrors.createNoSuchTable(
              shard.getContext().settings().database(), query.getTableName()),
          view);
      return false;
    }
    SqlException mismatch = findRoutingMismatch(definition);
    if (mismatch != null) {
      finish(new CallOutcome.Misrouted(mismatch));
      return false;
    }
    PlanCache plans = shard.getContext().plans();
    try {
      query.checkKeyGeneration(definition);
      plan =
          part.partial()
              ? plans.getPartialPlan(
                  query, definition, shard.getContext().findWidening(query, definition))
              : plans.getPlan(query, definition);
    } catch (SqlException e) {
      confirmError(e, view);
      return false;
    }
    TableUses uses = part.tableUses();
    TableStates states = part.tableStates();
    if (uses != null
        && !states.hasLoadedIdentity(shard.getNumber(), query.getTableName(), getDeadlineNanos())) {
      attemptAfter(
          states.loadIdentities(
              List.of(shard.getNumber()), query.getTableName(), getDeadlineNanos()),
          () -> {});
      return false;
    }
    SqlException conflict =
        uses == null ? null : uses.recordUse(shard.getNumber(), query, definition, states);
    if (conflict != null) {
      fail(conflict);
      return false;
    }
    viewSchemaIndex = view.position().index();
    minimumSchemaIndex = view.getLastReplacedIndex(query.getTableName());
    return true;
  }

  /** A session that targets one shard has chosen that shard's structure, and is not checked. */
  private @Nullable SqlException findRoutingMismatch(TableDefinition definition) {
    Query query = part.query();
    TableDefinition routedWith = part.routedWith();
    if (routedWith == null) {
      return null;
    }
    if (!query.routesAlike(routedWith, definition)) {
      return RoutingErrors.createKeyMismatch(query.getTableName());
    }
    return PositionalInserts.isPositional(query, definition)
        ? PositionalInserts.findOrderMismatch(
            definition, shard.getContext().view().listDefinitions(query.getTableName()))
        : null;
  }

  /** Returns whether the plan costs too much to run on several servers at once. */
  final boolean isExpensive() {
    return PlanCost.isExpensive(PlanCodec.decode(getPlan().encoded(), getPlan().definition()));
  }

  @Override
  protected final long getShortCommandBytes() {
    return part.shortCommandBytes();
  }

  final QueryPlan getPlan() {
    return requireNonNull(plan);
  }

  /**
   * Returns an autocommit read of the current plan, on the version that has {@code fingerprint}.
   */
  final QueryRequest.Execute createRead(
      long correlationId, ReadMode mode, Fingerprint fingerprint) {
    return createRequest(correlationId, fingerprint, mode, null, QueryRequest.AUTOCOMMIT, false);
  }

  final boolean fitsInDatagram() {
    return getPlan().encoded().length + parameters.length <= Connection.MAX_DATAGRAM_PAYLOAD_BYTES;
  }

  final void sendToPrimary(
      ServerLink link,
      ReadMode mode,
      @Nullable RequestId requestId,
      long transactionId,
      boolean beginsTransaction) {
    Fingerprint fingerprint = getPlan().definition().fingerprint();
    send(
        link,
        createRequest(
            beginAttempt(link), fingerprint, mode, requestId, transactionId, beginsTransaction));
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    switch (response) {
      case QueryResponse.Rows rows -> finishWithRows(rows);
      case QueryResponse.UnconfirmedKeys(_, ShardKeyLimits keys) ->
          attemptAfter(
              part.tableStates()
                  .checkReservedKeys(keys, part.query().getTableName(), getDeadlineNanos()),
              () -> reservedKeys = keys);
      case QueryResponse.RouterBehind behind -> catchUp(behind.schemaIndex());
      case QueryResponse.Written written
          when written.lastInsertId() != 0 && part.query().getKind() == PlanKind.UPDATE -> {
        shard.markAvailable();
        finish(Outcome.Written.ofUpdate(written));
      }
      case QueryResponse.Written written when written.lastInsertId() != 0 -> {
        shard.markAvailable();
        boolean generated =
            part.query().isInsertIdGenerated(getPlan().definition(), written.affectedRows());
        finish(new Outcome.Written(written, generated));
      }
      default -> handleCommonResponse(response);
    }
  }

  @Override
  public final @Nullable SqlException reserveResponse(int byteCount) {
    try {
      part.reservation().addBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
      return null;
    } catch (SqlException refusal) {
      return refusal;
    }
  }

  final void finishWithRows(QueryResponse.Rows rows) {
    SqlException refusal = reserveResponse(rows.rows().length);
    finish(
        refusal == null
            ? new Outcome.Rows(getPlan(), rows.rowCount(), rows.rows(), rows.table())
            : new Outcome.Failed(refusal));
  }

  private QueryRequest.Execute createRequest(
      long correlationId,
      Fingerprint fingerprint,
      ReadMode mode,
      @Nullable RequestId requestId,
      long transactionId,
      boolean beginsTransaction) {
    return new QueryRequest.Execute(
        correlationId,
        List.of(new PlannedTable(part.query().getTableName(), fingerprint, minimumSchemaIndex)),
        viewSchemaIndex,
        mode,
        requestId,
        transactionId,
        beginsTransaction,
        getPlan().encoded(),
        parameters,
        reservedKeys);
  }

  final void send(ServerLink link, QueryRequest.Execute request) {
    try {
      link.send(request);
    } catch (IllegalArgumentException e) {
      fail(
          new SqlException(
              SqlError.LIMIT_EXCEEDED, "The planned statement is too large: " + e.getMessage(), e));
    }
  }

  private void attemptAfter(CompletableFuture<Optional<SqlException>> check, Runnable onPassed) {
    suspendUntil(
        check,
        error ->
            error.ifPresentOrElse(
                this::fail,
                () -> {
                  onPassed.run();
                  attempt();
                }));
  }

  private void catchUp(long schemaIndex) {
    if (++replanCount > MAX_REPLAN_COUNT) {
      fail(RoutingErrors.createTooManyChanges(part.query().getTableName(), shard.getNumber()));
      return;
    }
    suspendUntil(
        shard.getContext().tracker().catchUp(shard.getNumber(), schemaIndex),
        _ -> retry(RoutingMetrics.Retry.ROUTER_BEHIND));
  }

  /** A stale view may be the cause of {@code error}, so only a confirmed view may report it. */
  private void confirmError(SqlException error, ShardView view) {
    String table = part.query().getTableName();
    if (confirmed != null
        && confirmed.view().position().index() >= view.getLastChangedIndex(table)) {
      finish(new CallOutcome.Unplannable(part.query(), error, confirmed));
      return;
    }
    suspendUntil(
        shard.getContext().tracker().confirmTable(shard.getNumber(), table),
        result -> {
          confirmed = result;
          attempt();
        });
  }
}
