package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.ResultTable;
import io.schemalog.mysql.server.SessionHandler;
import io.schemalog.mysql.wire.StatusFlag;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.rollout.SchemaChangeService;
import io.schemalog.router.metadata.MetadataQuery;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.standin.RoutedStatement;
import io.schemalog.router.session.local.BackgroundParser;
import io.schemalog.router.session.local.QueryTracker;
import io.schemalog.router.session.local.RollbackGuard;
import io.schemalog.router.session.local.SessionState;
import io.schemalog.router.session.local.SessionStatement;
import io.schemalog.router.session.local.SessionStatementParser;
import io.schemalog.router.session.local.SessionVariables;
import io.schemalog.router.statistics.StatementRecorder;
import io.schemalog.router.statistics.StatementTrace;
import io.schemalog.router.usage.ClientLabel;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.query.KeyGeneration;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.merge.MergedResult;
import io.schemalog.sql.query.syntax.StatementClass;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one client's statements into queries, schema changes and {@link SessionStatement}s, and
 * runs the first two. As in MySQL, a prepared statement keeps the database of its prepare. Owned by
 * the connection's event loop.
 */
final class Session implements SessionHandler {
  private final SessionContext context;
  private final ClientConnection connection;
  private final ClientLabel client;
  private SessionState state;
  private final QueryTracker queries;
  private final StatementTrace trace;
  private final RollbackGuard rollbackGuard;
  private final FirstLayouts firstLayouts;
  private final BackgroundParser backgroundParser;

  /** Also read by the thread that runs this session's schema change. */
  private volatile boolean closed;

  Session(SessionContext context, StatementRecorder statistics, ClientConnection connection) {
    this.trace = statistics.createTrace(connection, Session::createDigest);
    this.context = context;
    this.connection = connection;
    this.client =
        context.getUsage().getLabel(connection.getHostAddress(), connection.getAttributes());
    this.backgroundParser = new BackgroundParser(context.getRouter().getContext(), connection);
    this.state = new SessionState(context.getRouter(), connection);
    this.queries = new QueryTracker(context.getRouter().getContext().loop(), connection.getUser());
    this.firstLayouts = new FirstLayouts(context::getNameListIds);
    this.rollbackGuard = new RollbackGuard(context.getRouter().getContext().loop(), connection);
    context.getSessions().addSession(connection.getId(), queries);
  }

  @Override
  public void execute(byte[] sql, int offset, int length) {
    trace.begin(sql, offset, length);
    SessionVariables variables = state.getVariables();
    if (length <= BackgroundParser.MAX_INLINE_TEXT_BYTES) {
      executeParsed(
          QueryText.parse(context.getParser(), sql, offset, length, variables),
          sql,
          offset,
          length);
      return;
    }

    backgroundParser.parseText(
        parser -> QueryText.parse(parser, sql, offset, length, variables),
        parsed -> executeParsed(parsed, sql, offset, length));
  }

  private void executeParsed(QueryText<Query> parsed, byte[] sql, int offset, int length) {
    Query query = parsed.query();
    if (query != null) {
      trace.setDigest(query.getDigest(), query.getTableName());
      executeQuery(query, state.getTarget());
      return;
    }
    OtherStatement statement = prepareOther(parsed.metadata(), sql, offset, length);
    if (statement.parameterCount() > 0) {
      throw new SqlException(SqlError.SYNTAX_ERROR, "Only a prepared statement can contain '?'");
    }
    trace.setTables(List.of());
    executeOther(statement, new Object[0]);
  }

  private Statement prepare(byte[] sql, int offset, int length) {

    return createStatement(
        QueryText.prepare(context, context.getParser(), sql, offset, length), sql, offset, length);
  }

  private Statement createStatement(
      QueryText<PreparedQuery> parsed, byte[] sql, int offset, int length) {
    PreparedQuery query = parsed.query();
    return query == null
        ? prepareOther(parsed.metadata(), sql, offset, length)
        : new QueryStatement(
            context, query, length, state.getVariables().getCollation(), state.getTarget());
  }

  @Override
  public void execute(Statement statement, @Nullable Object[] arguments) {
    trace.begin();
    if (statement instanceof QueryStatement prepared) {
      PreparedQuery query = prepared.getQuery();
      trace.setDigest(query.getDigestId(), query.getDigest(), query.tableName());
      executeQuery(
          prepared
              .getQuery()
              .bind(
                  arguments, prepared.getCollation(), state.getVariables().allowsDivisionByZero()),
          prepared.getDefaultTarget());
    } else {
      executeOther((OtherStatement) statement, arguments);
    }
  }

  private void executeOther(OtherStatement other, @Nullable Object[] arguments) {
    if (!other.labels().isEmpty()) {
      rollbackGuard.onBatchEnded();
    }
    other.action().accept(arguments);
  }

  @Override
  public void startPrepare(byte[] sql, int offset, int length, Consumer<Statement> listener) {
    trace.beginPrepare(sql, offset, length);
    if (length <= BackgroundParser.MAX_INLINE_TEXT_BYTES) {
      listener.accept(prepare(sql, offset, length));
      return;
    }

    backgroundParser.parseText(
        parser -> QueryText.prepare(context, parser, sql, offset, length),
        parsed -> listener.accept(createStatement(parsed, sql, offset, length)));
  }

  @Override
  public void useDatabase(String name) {
    state.setTarget(Target.parse(name, context.getSettings()));
  }

  @Override
  public void reset() {
    rollbackGuard.reset();
    state.rollBack();
    Target target = state.getTarget();
    state = new SessionState(context.getRouter(), connection);
    state.setTarget(target);
  }

  @Override
  public void rollBackTransaction(SqlError cause) {
    if (state.isInTransaction()) {
      // A statement that the router itself refused may be a write of a batch.
      rollbackGuard.onRolledBack(
          /* mayBeWrite= */ true, cause, state.getVariables().isAutocommit());
    }
    state.rollBack();
  }

  @Override
  public void onStatementFailed() {
    rollbackGuard.onStatementFailed();
  }

  @Override
  public void onErrorSent(int number, String message) {
    trace.onErrorSent(number);
  }

  @Override
  public void onReplySent() {
    trace.onReplySent();
  }

  private static StatementDigest createDigest(byte[] sql, int offset, int length) {
    return StatementDigest.of(
        sql, offset, length, StatementDigest.Decoder.UTF_8, SqlDialect.DEFAULT);
  }

  @Override
  public int getStatusFlags() {
    return state.getStatusFlags()
        | (rollbackGuard.awaitsTransactionEnd() ? StatusFlag.IN_TRANSACTION : 0);
  }

  @Override
  public void close() {
    closed = true;
    trace.close();
    context.getSessions().removeSession(connection.getId());
    backgroundParser.close();
    state.rollBack();
  }

  private OtherStatement prepareOther(
      @Nullable MetadataQuery metadata, byte[] sql, int offset, int length) {
    String text = decodeUtf8(sql, offset, length);
    Target defaultTarget = state.getTarget();
    if (QueryParser.classify(sql, offset, length) == StatementClass.SCHEMA_CHANGE) {
      // As in MySQL, the logged statement has no leading white space.
      String ddl = text.stripLeading();
      return new OtherStatement(0, List.of(), _ -> executeSchemaChange(ddl, defaultTarget));
    }
    if (!text.isBlank() && new SqlLexer(text).readToken().kind() == Token.Kind.END) {
      // The mysql client sends each comment line of a script as a statement.
      return new OtherStatement(0, List.of(), _ -> connection.sendOk(0, 0));
    }
    if (metadata != null) {
      return new OtherStatement(
          metadata.getParameterCount(),
          metadata.getPredictedLabels(),
          values -> new MetadataStatement(context, state, metadata, values).execute(defaultTarget));
    }
    SessionStatementParser parser =
        new SessionStatementParser(text, context.getSettings().database());
    SessionStatement statement = parser.parseStatement();
    return new OtherStatement(
        parser.getParameterCount(),
        statement.labels(),
        arguments -> {
          if (!rollbackGuard.tryRefuseStatement(statement)) {
            new SessionStatementExecutor(context, state, defaultTarget, arguments)
                .execute(statement);
          }
        });
  }

  private void executeQuery(Query parsed, Target defaultTarget) {
    context.requireStandIns("Queries");
    if (parsed.getKind().isWrite() && rollbackGuard.tryCloseForLateWrite()) {
      return;
    }
    rollbackGuard.checkQuery(parsed.getKind().isWrite());
    queries.onQueryStarting();
    Query query = applyVariables(parsed);
    Target target = state.resolveTarget(defaultTarget, query.getDatabaseName());
    if (query.getKind() != PlanKind.SELECT) {
      requireWritable(target);
    }
    if (connection.isStatementTranscoded()) {
      requireNoBinaryColumn(query, target);
    }
    connection.reserveCommandMemory(query.estimateHeapBytes());
    Transaction transaction = state.joinTransaction();
    if (transaction != null && query.getKind() == PlanKind.SELECT_FOR_UPDATE) {
      connection.setErrorListener(transaction::reportLostResult);
    }
    QueryOptions options =
        new QueryOptions(
            target,
            target.replica() ? null : transaction,
            connection.countsFoundRows(),
            connection.getShortCommandBytes(),
            null,
            trace);

    queries.setInterruption(
        RoutedStatement.execute(
            context.getRouter(),
            query,
            options,
            outcome -> {
              queries.onQueryFinished(outcome);
              rollbackGuard.onQueryFinished();
              if (transaction != null && outcome instanceof Outcome.Failed(SqlException failure)) {
                rollbackGuard.onQueryFailed(
                    query.getKind().isWrite(),
                    failure.error(),
                    state.getVariables().isAutocommit());
              }
              connection.runGuarded(() -> sendOutcome(query, outcome));
            }));
    context
        .getUsage()
        .recordUse(
            query.getTableName(), query.getColumnReferences(), client, query.getTimeMillis());
  }

  private Query applyVariables(Query query) {
    SessionVariables variables = state.getVariables();
    if (variables.doPipesConcatenate() && query.usesDoublePipe()) {
      throw Refusals.create("the operator || under PIPES_AS_CONCAT");
    }
    boolean refusesKeys = variables.needsGeneratedKeys() && hasKeyGaps(query);
    return refusesKeys || (variables.storesZeroKey() && query.getKind() == PlanKind.INSERT)
        ? query.withKeyGeneration(new KeyGeneration(variables.storesZeroKey(), refusesKeys))
        : query.withDefaultLimit(variables.getSelectLimit());
  }

  /** Drivers count up from the insert id, but only a one-shard cluster's keys are consecutive. */
  private boolean hasKeyGaps(Query query) {
    return query.insertsManyRows() && context.getShardCount() > 1;
  }

  private void sendOutcome(Query query, Outcome outcome) {
    state.onQueryFinished(outcome instanceof Outcome.Failed);
    switch (outcome) {
      case Outcome.Rows rows ->
          sendRows(SessionContext.getLayout(rows.plan()), query, rows.rowCount(), rows.rows());
      case Outcome.MergedRows(MergedResult merged) ->
          sendRows(
              SessionContext.createLayout(merged.columns(), column -> isPrimaryKey(query, column)),
              query,
              merged.rowCount(),
              merged.rows());
      case Outcome.Written written when written.unchangedRows() >= 0 ->
          connection.sendUpdateCounts(written.affectedRows(), written.unchangedRows());
      case Outcome.Written written -> {
        if (written.isInsertIdGenerated()) {
          state.setLastInsertId(written.lastInsertId());
        }
        connection.sendOk(written.affectedRows(), hasKeyGaps(query) ? 0 : written.lastInsertId());
      }
      case Outcome.Failed failed -> connection.sendError(failed.error());
    }
  }

  private boolean isPrimaryKey(Query query, Column column) {
    return context.getRouter().listDefinitions(query.getTableName(), Target.DEFAULT).stream()
        .anyMatch(definition ->
            definition.primaryKeyOrdinals().contains(definition.resolveOrdinal(column.name())));
  }

  private void sendRows(ResultLayout layout, Query query, int rowCount, byte[] rows) {
    if (!connection.cachesTextColumnNames()
        || !query.getColumnReferences().includesAll()
        || firstLayouts.matchesCachedNames(query, layout)) {
      writeRows(layout, query, rowCount, rows);
      return;
    }
    ResultLayout first = firstLayouts.getFirstLayout(query, layout);
    ResultLayout common = layout.projectColumns(first);
    if (isOrderCurrent(query, first)
        && !common.getNames().isEmpty()
        && firstLayouts.matchesCachedNames(query, common)) {
      writeRows(common, query, rowCount, layout.projectRows(first, rows));
    } else {
      // No error makes the client forget the names, so a retry needs another connection.
      connection.closeWithError(
          new SqlException(
              SqlError.SCHEMA_MISMATCH,
              "The columns of '%s' are %s, but PDO may keep former names; connect again"
                  .formatted(query.getTableName(), layout.getNames())));
    }
  }

  /**
   * Returns whether some shard of the session's target gives {@code query} the columns of {@code
   * layout}.
   */
  private boolean isOrderCurrent(Query query, ResultLayout layout) {
    Target target = state.resolveTarget(state.getTarget(), query.getDatabaseName());
    return context.getRouter().listPlans(query, target).stream()
        .map(SessionContext::getLayout)
        .anyMatch(layout::hasSameColumns);
  }

  private void writeRows(ResultLayout layout, Query query, int rowCount, byte[] rows) {
    connection.sendRows(
        layout,
        new ResultTable(
            context.getSettings().database(), query.getTableAlias(), query.getTableName()),
        rowCount,
        rows);
  }

  /** As in MySQL, a schema change first commits the open transaction, unless it does not parse. */
  private void executeSchemaChange(String sql, Target target) {
    context.requireStandIns("Schema changes");
    requireWritable(target);
    boolean commits = state.isInTransaction();
    if (commits) {
      var _ = DdlResolver.parse(sql, DdlRules.forCluster(context.getShardCount()));
    }
    state.commit(() -> {
      // After the commit, the session's access mode applies instead of the transaction's.
      state.resetNextTransaction();
      if (state.isReadOnly()) {
        connection.sendError(createReadOnlyError());
      } else {
        applySchemaChange(target, sql, commits);
      }
    });
  }

  private void applySchemaChange(Target target, String sql, boolean committed) {
    SchemaChangeService service = context.getSchemaChanges();
    QueryRouter router = context.getRouter();
    router
        .awaitLeaders(target)
        .thenCompose(_ ->
            target.isOneShard()
                ? service.applyToShard(target.shard(), sql)
                : service.applyToAllShards(sql, () -> closed))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                SqlException error = RoutingErrors.toSqlException(failure);
                connection.sendError(
                    committed ? RoutingErrors.createFailureAfterCommit(error) : error);
              } else {
                // With a stale view, a lagging replica would show this client the old structure.
                router.refreshViews(target, _ -> connection.sendOk(0, 0));
              }
            },
            router.getContext().loop());
  }

  private void requireWritable(Target target) {
    if (target.replica()) {
      throw new SqlException(
          SqlError.READ_ONLY,
          "Target '" + state.formatTarget(target) + "' is read-only; use it without @replica");
    }
    if (state.isReadOnly()) {
      throw createReadOnlyError();
    }
  }

  private static SqlException createReadOnlyError() {
    return new SqlException(
        SqlError.READ_ONLY_TRANSACTION, "Cannot execute statement in a READ ONLY transaction.");
  }

  private void requireNoBinaryColumn(Query query, Target target) {
    if (context.getRouter().listDefinitions(query.getTableName(), target).stream()
        .flatMap(definition -> definition.columns().stream())
        .anyMatch(column ->
            (column.type().family() == TypeKind.Family.BYTES
                    || column.type().kind() == TypeKind.BIT)
                && query.usesColumn(column))) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "On a latin1 connection, a statement that uses a binary column must be ASCII; use utf8mb4");
    }
  }

  private static String decodeUtf8(byte[] sql, int offset, int length) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(sql, offset, length)).toString();
    } catch (CharacterCodingException e) {
      throw new SqlException(SqlError.SYNTAX_ERROR, "The statement is not valid UTF-8", e);
    }
  }
}
