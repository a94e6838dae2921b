package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ProgramUse;
import io.schemalog.mysql.query.SessionExchange;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ForwardedReply;
import io.schemalog.mysql.server.ProcedureReply;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.SpanRules;
import io.schemalog.router.forwarding.TextTemplate;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingSettings;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a session on MySQL. It passes the reply to the client, or collects it for the
 * router, and applies it to the session. Owned by the connection's event loop.
 */
final class ForwardedExecution implements ForwardedQuery.Receiver {
  static final @Nullable Object[] NO_ARGUMENTS = {};

  /** Records the state that a statement has left. */
  interface StateListener {
    /** Returns false if some of it is lost. */
    boolean onFinished(boolean isSuccess);
  }

  final ForwardingState state;
  final Target target;
  final @Nullable Object[] arguments;
  final ForwardingSession session;
  private final ClientConnection connection;
  private final byte @Nullable [] encodedArguments;
  private final ForwardedReply reply;
  private @Nullable ProcedureReply procedureReply;
  private @Nullable CollectedReply collector;
  private boolean isDescription;
  private SessionLink.Use use = SessionLink.Use.NONE;
  private ProgramUse programs = ProgramUse.NONE;
  private List<String> argumentVariables = List.of();
  private @Nullable StateListener stateListener;
  private @Nullable Runnable programRetry;
  private Runnable interruption = () -> {};
  private @Nullable ForwardedSql started;
  private PlanKind kind = PlanKind.SELECT;
  private byte[] text = ResultPackets.NO_BYTES;
  private boolean usesTables;
  private boolean hasChunks;

  /** {@code encodedArguments} is null for a text statement. */
  ForwardedExecution(
      ForwardingSession session,
      Target target,
      @Nullable Object[] arguments,
      byte @Nullable [] encodedArguments) {
    this.session = session;
    this.state = session.getState();
    this.connection = session.connection;
    this.target = target;
    this.arguments = arguments;
    this.encodedArguments = encodedArguments;
    this.reply = connection.beginForwarding();
  }

  /** Returns an execution of the router's own text, which continues after a success. */
  static ForwardedExecution createStep(
      ForwardingSession session, Target target, Consumer<byte[]> continuation) {
    ForwardedExecution step = new ForwardedExecution(session, target, NO_ARGUMENTS, null);
    step.collectReply(continuation);
    return step;
  }

  /** Passes a successful reply to {@code continuation} instead of the client. */
  void collectReply(Consumer<byte[]> continuation) {
    collector =
        new CollectedReply(
            connection,
            whole -> {
              session.checkOpen();
              continuation.accept(whole);
            });
  }

  /** Makes MySQL only prepare the statement. */
  void markAsDescription() {
    isDescription = true;
  }

  boolean isDescription() {
    return isDescription;
  }

  boolean isPrepared() {
    return encodedArguments != null;
  }

  /** Makes the statement an {@code EXECUTE ... USING} of the user variables {@code names}. */
  void setArgumentVariables(List<String> names) {
    argumentVariables = names;
  }

  List<String> getArgumentVariables() {
    return argumentVariables;
  }

  void expectSeveralResults() {
    procedureReply = new ProcedureReply(reply);
  }

  void setUse(SessionLink.Use required, ProgramUse programUse, StateListener listener) {
    use = required;
    programs = programUse;
    stateListener = listener;
  }

  /** {@code retry} starts the statement again after {@link ProgramUse#MISMATCH_MESSAGE}. */
  void setProgramRetry(Runnable retry) {
    programRetry = retry;
  }

  /** Returns the shard that the statement has whatever its tables, or -1. */
  int findOnlyShard() {
    return getRoutingSettings().shardCount() == 1 ? 0 : target.shard();
  }

  /** Returns {@link #findOnlyShard}, or throws error 1235 for {@code subject}. */
  int requireOneShard(String subject) {
    if (findOnlyShard() < 0) {
      throw SpanRules.createShardRequired(subject, getRoutingSettings().database());
    }
    return findOnlyShard();
  }

  void requireWritable() {
    if (target.replica()) {
      throw new SqlException(
          SqlError.READ_ONLY,
          "Target '"
              + target.formatName(getRoutingSettings().database())
              + "' is read-only; use it without @replica");
    }
    if (state.isReadOnly()) {
      throw new SqlException(
          SqlError.READ_ONLY_TRANSACTION, "Cannot execute statement in a READ ONLY transaction.");
    }
  }

  /** Throws error 9006 if {@code sql} evidently stores a row of another shard than the target. */
  void checkStoredRows(ForwardedSql sql) {
    if (target.isOneShard()
        && !isDescription
        && sql.getTables().stream().noneMatch(state.reserved.temporaryTables::containsKey)) {
      session.context.checkStoredRows(sql, arguments, target.shard());
    }
  }

  /** {@code usesRows} is whether the statement is a transaction, or a part of one. */
  void start(
      ForwardedSql sql,
      byte[] sentText,
      Target selected,
      @Nullable Transaction transaction,
      boolean usesRows) {
    started = sql;
    kind = isDescription ? PlanKind.SELECT : sql.getKind();
    text = sentText;
    usesTables = usesRows && !isDescription;
    ReplayedSettings settings =
        usesTables || transaction != null
            ? state.getTransactionSettings(target.replica() && !selected.replica())
            : state.getSettings();
    if (sql.readsMetadata() && !target.equals(Target.DEFAULT)) {
      // Tools ask about the database by the name that they have connected with.
      String database = getRoutingSettings().database();
      text =
          TextTemplate.replaceName(
              text, settings.getParser().dialect(), target.formatName(database), database);
    }
    if (collector == null && connection.cachesTextColumnNames() && !sql.getTables().isEmpty()) {
      ForwardingParser parser = settings.getParser();
      reply.setColumnCheck(columns ->
          session.sentNames.checkColumns(parser.findWildcardShape(text), sql.getTables(), columns));
    }
    ForwardedQuery query =
        new ForwardedQuery(
            sql,
            arguments,
            settings.getEncoding(),
            new StatementPayload(
                getPayloadKind(sql, selected),
                text,
                encodedArguments,
                argumentVariables,
                programs,
                /* lacksGapLocks= */ false));
    QueryOptions options =
        new QueryOptions(
            selected,
            transaction,
            connection.countsFoundRows(),
            connection.getShortCommandBytes(),
            state.reserved.link,
            session.trace);
    state.reserved.link.beginStatement(use);
    session.setExecution(this);
    session.queries.onQueryStarting();
    interruption = session.context.forward(query, options, this);
    session.queries.setInterruption(interruption);
  }

  /** Runs {@code control}, which names no table, on the session's own connection to a shard. */
  void startControl(String control, int shard, @Nullable Transaction transaction) {
    if (!state.reserved.isEmpty()) {
      boolean isLocked = state.reserved.getTableLockShard() == shard;
      use =
          new SessionLink.Use(
              SessionLink.Need.EXISTING,
              shard,
              null,
              state.getMode(isLocked, transaction != null),
              /* isAssignment= */ false,
              ResultPackets.NO_BYTES,
              List.of(),
              ResultPackets.NO_BYTES);
    }
    start(
        ForwardedSql.ofInternalRead(),
        control.getBytes(UTF_8),
        new Target(shard, false),
        transaction,
        /* usesRows= */ false);
  }

  /** Called when the client has gone. A write may finish, as it does on MySQL. */
  void abandon() {
    if (!kind.isWrite() || use.need() != SessionLink.Need.NONE) {
      interruption.run();
    }
  }

  private StatementPayload.Kind getPayloadKind(ForwardedSql sql, Target selected) {
    if (isDescription) {
      return StatementPayload.Kind.DESCRIBE;
    }
    if (!kind.isWrite()) {
      return kind == PlanKind.SELECT
          ? StatementPayload.Kind.READ
          : StatementPayload.Kind.LOCKING_READ;
    }
    if (getRoutingSettings().shardCount() == 1 || selected.isOneShard()) {
      return StatementPayload.Kind.WRITE;
    }
    return sql.onlyAddsRows()
        ? StatementPayload.Kind.PLACED_INSERT
        : StatementPayload.Kind.PLACED_WRITE;
  }

  private RoutingSettings getRoutingSettings() {
    return session.context.getRouter().getContext().settings();
  }

  @Override
  public void onChunk(byte[] content, Runnable onConsumed) {
    hasChunks = true;
    if (collector != null) {
      collector.onChunk(content, onConsumed);
      return;
    }
    boolean wasRefused = reply.isRefused();
    connection.runGuarded(() -> {
      if (procedureReply == null) {
        reply.sendChunk(content, onConsumed);
      } else {
        procedureReply.sendChunk(content, onConsumed);
      }
    });
    if (reply.isRefused() && !wasRefused) {
      interruption.run();
    }
  }

  @Override
  public void onLastChunk(byte[] content) {
    session.setExecution(null);
    session.rollbackGuard.onQueryFinished();
    if (collector != null) {
      if (applyOutcome(hasChunks ? 0 : ResultPackets.readErrorNumber(content), 0)) {
        collector.onLastChunk(content);
      } else {
        session.closeForLoss("its variables could not be copied");
      }
      return;
    }
    if (use.mode() != SessionExchange.Mode.WRAPPED) {
      // The reply's flags must show a commit.
      state.discardEndedTransaction();
    }
    connection.runGuarded(() -> {
      if (procedureReply == null) {
        reply.sendLastChunk(content);
      } else {
        procedureReply.sendLastChunk(content);
      }
    });
    if (reply.getRowCount() >= 0) {
      state.values.onRowsReturned(text, reply.getRowCount());
    }
    if (!applyOutcome(reply.getErrorNumber(), reply.getWarningCount())) {
      connection.close();
    }
  }

  private boolean applyOutcome(int errorNumber, int warningCount) {
    if (errorNumber == SqlError.CONFLICT.number()) {
      state.abortTransaction();
    } else if (usesTables || (errorNumber != 0 && !isDescription)) {
      state.onQueryFinished(/* hasFailed= */ errorNumber != 0);
    }
    SessionLink link = state.reserved.link;
    boolean isComplete = stateListener == null || stateListener.onFinished(errorNumber == 0);
    if (!link.getReports().isEmpty()) {
      state.values.applyReports(link.getReports(), warningCount);
      for (SessionReport report : link.getReports()) {
        isComplete &=
            report.programState() == null
                || state.tryApply(report.programState(), report.isReserved());
      }
      if (!use.isAssignment()
          && link.getReports().stream()
              .anyMatch(report -> report.hasChangedState() && !report.isReserved())) {
        state.values.variables.onHiddenAssignment();
      }
    }
    session.queries.onQueryFinished(
        errorNumber == 0 ? kind.isWrite() : errorNumber == SqlError.CONFLICT.number());
    session.releaseIfClosed();
    return isComplete;
  }

  @Override
  public void onFailure(SqlException error) {
    session.setExecution(null);
    session.queries.onQueryFinished(new Outcome.Failed(error));
    // On several shards, others may have run it.
    if (programRetry != null
        && findOnlyShard() >= 0
        && ProgramUse.MISMATCH_MESSAGE.equals(error.getMessage())) {
      var _ = requireNonNull(stateListener).onFinished(/* isSuccess= */ false);
      connection.runGuarded(programRetry);
      return;
    }
    session.rollbackGuard.onQueryFinished();
    if (state.isInTransaction()) {
      session.rollbackGuard.onQueryFailed(kind.isWrite(), error.error(), state.isAutocommit());
      state.onQueryFinished(/* hasFailed= */ true);
    }
    if (stateListener != null) {
      var _ = stateListener.onFinished(/* isSuccess= */ false);
    }
    if ((error.error() == SqlError.CROSS_SHARD_WRITE || error.error() == SqlError.NOT_SUPPORTED)
        && usesTables
        && collector == null
        && !hasChunks
        && stateListener == null) {
      connection.runGuarded(() -> checkPrivileges(error));
      return;
    }
    boolean isLost = error.error() == SqlError.CONNECTION_ABORTED;
    connection.runGuarded(
        () -> reply.sendError(isLost ? ForwardingSession.createLoss(error.getMessage()) : error));
    if (isLost
        || (error.error() == SqlError.OUTCOME_UNKNOWN
            && use.mode() != SessionExchange.Mode.WRAPPED)) {
      // The session's state is lost or unknown, and a client must not continue without it.
      connection.close();
    }
  }

  private void checkPrivileges(SqlException refusal) {
    var _ =
        session.context.forward(
            new ForwardedQuery(
                requireNonNull(started),
                NO_ARGUMENTS,
                state.getSettings().getEncoding(),
                new StatementPayload(StatementPayload.Kind.DESCRIBE, text, null)),
            new QueryOptions(target, null, false, 0),
            new PrivilegeCheck(connection, refusal));
  }
}
