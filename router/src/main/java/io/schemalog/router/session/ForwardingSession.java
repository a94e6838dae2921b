package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ForwardedReply;
import io.schemalog.mysql.server.PreparedDescription;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysql.server.SessionHandler;
import io.schemalog.mysql.wire.StatusFlag;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.KeyOrigin;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.forwarding.SetStatement;
import io.schemalog.router.forwarding.TableDdl;
import io.schemalog.router.routing.ForwardedQuery;
import io.schemalog.router.routing.Outcome;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.RoutingContext;
import io.schemalog.router.routing.Savepoints;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The session of a MySQL account. It forwards statements on tables to MySQL, and itself keeps the
 * state that pooled connections cannot. Owned by the connection's event loop.
 */
final class ForwardingSession implements SessionHandler {
  private static final @Nullable Object[] NO_ARGUMENTS = {};

  /** The syntax trees of shorter statements are bounded by the connection limit. */
  private static final int MAX_UNCHARGED_LENGTH = 256;

  /** A prepared statement, which keeps the target of its prepare. Compared by identity. */
  static final class Prepared implements SessionHandler.Statement {
    /** Estimates a syntax tree and its routing plans, for each byte of text. */
    private static final int PARSED_BYTES_PER_BYTE = 24;

    /** The number of tokens is limited, so a longer text consists of literals. */
    private static final int MAX_TREE_BYTES = 8 << 20;

    final ForwardingParser parser;
    final Target target;
    final byte[] sql;
    final ClientStatement parsed;

    Prepared(ForwardingParser parser, Target target, byte[] sql, ClientStatement parsed) {
      this.parser = parser;
      this.target = target;
      this.sql = sql;
      this.parsed = parsed;
    }

    static long estimateTreeBytes(byte[] sql) {
      return Math.min((long) PARSED_BYTES_PER_BYTE * sql.length, MAX_TREE_BYTES);
    }

    @Override
    public int getParameterCount() {
      return parsed instanceof ForwardedSql forwarded ? forwarded.getParameterCount() : 0;
    }

    @Override
    public long estimateParsedBytes() {
      return estimateTreeBytes(sql);
    }

    @Override
    public @Nullable ResultLayout predictColumns() {
      return parsed instanceof ClientStatement.LocalSelect select
          ? new LocalResult(select.labels()).createLayout()
          : null;
    }
  }

  private final ForwardingContext context;
  private final RoutingContext routing;
  private final ClientConnection connection;
  private final QueryTracker queries;
  private final RollbackGuard rollbackGuard;
  private final BackgroundParser backgroundParser;
  private final SentColumnNames sentNames = new SentColumnNames();
  private ForwardingState state;
  private Target target = Target.DEFAULT;
  private @Nullable Execution execution;
  private volatile boolean closed;

  ForwardingSession(ForwardingContext context, ClientConnection connection) {
    this.context = context;
    this.routing = context.getRouter().getContext();
    this.connection = connection;
    this.queries = new QueryTracker(routing.loop(), connection.getUser());
    this.rollbackGuard = new RollbackGuard(routing.loop(), connection);
    this.backgroundParser = new BackgroundParser(routing, connection);
    this.state = createState();
    context.getSessions().addSession(connection.getId(), queries);
  }

  private ForwardingState createState() {
    ForwardingState created = new ForwardingState(context.getRouter(), connection);
    ServerDefaults defaults = context.findRecentDefaults();
    if (defaults != null) {
      created.setSettings(created.createSettings(defaults));
    }
    return created;
  }

  @Override
  public boolean forwardsStatements() {
    return true;
  }

  @Override
  public void execute(byte[] text, int offset, int length) {
    byte[] sql = Arrays.copyOfRange(text, offset, offset + length);
    parseStatement(
        sql,
        parsed -> {
          if (parsed instanceof ForwardedSql forwarded && forwarded.getParameterCount() > 0) {
            throw new SqlException(
                SqlError.SYNTAX_ERROR, "Only a prepared statement can contain '?'");
          }
          executeParsed(parsed, sql, NO_ARGUMENTS, target);
        });
  }

  @Override
  public void execute(SessionHandler.Statement statement, @Nullable Object[] arguments) {
    Prepared prepared = (Prepared) statement;
    if (!prepared.parser.equals(state.getSettings().getParser())) {
      throw ForwardingParser.createRefusal(
          "Executing a statement that was prepared under another sql_mode or character set");
    }
    executeParsed(prepared.parsed, prepared.sql, arguments, prepared.target);
  }

  @Override
  public void startPrepare(
      byte[] text, int offset, int length, Consumer<SessionHandler.Statement> listener) {
    byte[] sql = Arrays.copyOfRange(text, offset, offset + length);
    parseStatement(
        sql,
        parsed -> {
          Prepared prepared =
              context.shareStatement(
                  new Prepared(state.getSettings().getParser(), target, sql, parsed));
          if (parsed instanceof ForwardedSql forwarded) {
            describe(forwarded, prepared, listener);
            return;
          }
          if (parsed instanceof ClientStatement.Control(String control)) {
            var _ = parseControl(control);
          }
          listener.accept(prepared);
        });
  }

  private void describe(
      ForwardedSql sql, Prepared prepared, Consumer<SessionHandler.Statement> listener) {
    StatementPayload payload =
        new StatementPayload(StatementPayload.Kind.DESCRIBE, prepared.sql, null);
    collectReply(
        new ForwardedQuery(sql, NO_ARGUMENTS, state.getSettings().getEncoding(), payload),
        reply -> {
          PreparedDescription description = PreparedDescription.decode(reply);
          if (description.parameterCount() != sql.getParameterCount()) {
            throw ForwardingParser.createRefusal(
                "A statement whose placeholders MySQL counts differently");
          }
          connection.setDescription(description);
          listener.accept(prepared);
        });
  }

  /** Parses {@code sql} under MySQL's own {@code sql_mode}, which the first statement waits for. */
  private void parseStatement(byte[] sql, Consumer<ClientStatement> continuation) {
    if (!state.hasSettings()) {
      queryRow(
          ServerDefaults.QUERY,
          state.createSettings(ServerDefaults.UNKNOWN),
          row -> {
            ServerDefaults defaults = ServerDefaults.fromRow(row);
            context.setDefaults(defaults);
            state.setSettings(state.createSettings(defaults));
            if (state.getSettings().getParser().dialect().noBackslashEscapes()
                && new String(sql, ISO_8859_1).contains("\\")) {
              // The handshake could not tell the driver, which may have escaped its strings.
              throw new SqlException(
                  SqlError.SCHEMA_MISMATCH,
                  "MySQL has the sql_mode NO_BACKSLASH_ESCAPES; connect again");
            }
            parseStatement(sql, continuation);
          });
      return;
    }
    ForwardingParser parser = state.getSettings().getParser();
    if (sql.length > MAX_UNCHARGED_LENGTH) {
      connection.reserveCommandMemory(Prepared.estimateTreeBytes(sql));
    }
    if (sql.length <= BackgroundParser.MAX_INLINE_TEXT_BYTES) {
      continuation.accept(parser.parseStatement(sql));
    } else {

      backgroundParser.parseText(_ -> parser.parseStatement(sql), continuation);
    }
  }

  /** Runs the router's own {@code select} without tables, and continues with its first row. */
  void queryRow(
      String select, ReplayedSettings settings, Consumer<List<@Nullable String>> continuation) {

    collectReply(
        ForwardedQuery.ofInternalRead(select, settings.getEncoding()),
        reply -> continuation.accept(ResultPackets.readFirstRow(reply)));
  }

  private void collectReply(ForwardedQuery query, Consumer<byte[]> continuation) {
    var _ =
        context.forward(
            query,
            new QueryOptions(target, null, false, 0),
            new CollectedReply(
                connection,
                reply -> {
                  if (closed) {
                    // The statement must not begin a transaction that nothing would end.
                    throw new SqlException(SqlError.CONFLICT, "The connection has closed");
                  }
                  continuation.accept(reply);
                }));
  }

  private void executeParsed(
      ClientStatement parsed, byte[] sql, @Nullable Object[] arguments, Target selected) {
    switch (parsed) {
      case ForwardedSql forwarded -> forward(forwarded, sql, arguments, selected);
      case ClientStatement.Savepoint savepoint -> executeSavepoint(savepoint);
      case TableDdl ddl -> {
        if (!rollbackGuard.tryCloseForLateWrite()) {
          rollbackGuard.checkQuery(/* isWrite= */ true);
          requireWritable(selected);
          new ForwardedDdl(this, context, state, connection, selected, () -> closed).execute(ddl);
        }
      }
      case ClientStatement.Empty _ -> connection.sendOk(0, 0);
      case ClientStatement.Control(String text) -> executeControl(parseControl(text));
      case ClientStatement.LocalSelect select -> {
        rollbackGuard.onBatchEnded();
        new LocalResult(select.labels())
            .addRow(select.values().stream().map(this::getValue).toArray())
            .sendTo(connection);
      }
      case SetStatement set -> {
        List<SessionStatement.Assignment> names =
            set.assignments().stream()
                .map(assignment -> new SessionStatement.Assignment(assignment.name(), null))
                .toList();
        if (!rollbackGuard.tryRefuseStatement(new SessionStatement.SetVariables(names))) {
          new ForwardedSet(this, state, connection).execute(set);
        }
      }
    }
  }

  private void executeSavepoint(ClientStatement.Savepoint statement) {
    Transaction transaction = state.joinTransaction();
    Savepoints savepoints = transaction == null ? new Savepoints() : transaction.getSavepoints();
    Savepoints.Undo undo = null;
    switch (statement.action()) {
      case CREATE -> savepoints.add(statement.name());
      case RELEASE -> savepoints.release(statement.name());
      case ROLL_BACK -> undo = savepoints.rollBackTo(statement.name());
    }
    if (undo == null) {
      connection.sendOk(0, 0);
    } else {
      start(
          ForwardedQuery.ofInternalRead(undo.sql(), state.getTransactionSettings().getEncoding()),
          new Target(undo.shard(), false),
          transaction);
    }
  }

  private SessionStatement parseControl(String text) {
    return new SessionStatementParser(text, routing.settings().database()).parseStatement();
  }

  private void executeControl(SessionStatement statement) {
    if (rollbackGuard.tryRefuseStatement(statement)) {
      return;
    }
    switch (statement) {
      case SessionStatement.Use use -> {
        useDatabase(use.database());
        connection.sendOk(0, 0);
      }
      case SessionStatement.Begin begin ->
          state.commit(() -> {
            state.beginTransaction(begin.readOnly());
            connection.sendOk(0, 0);
          });
      case SessionStatement.Commit _ -> state.commit(this::endTransaction);
      case SessionStatement.Rollback _ -> endTransaction();
      case SessionStatement.KillQuery kill ->
          context.getSessions().killQuery(kill.connectionId(), connection, routing.loop());
      case SessionStatement.ShowWarnings show -> listWarnings(show).sendTo(connection);
      case SessionStatement.ShowDatabases show ->
          Introspection.listDatabases(routing.settings().database(), show).sendTo(connection);
      case SessionStatement.ShowShardVersions show ->
          Introspection.listShardVersions(routing.tracker().view(), show).sendTo(connection);
      default -> throw ForwardingParser.createRefusal("This form of the statement");
    }
  }

  private void endTransaction() {
    state.endTransaction();
    connection.sendOk(0, 0);
  }

  /** Drivers ask for warnings by themselves, so an error would fail a successful statement. */
  private LocalResult listWarnings(SessionStatement.ShowWarnings show) {
    LocalResult result = new LocalResult(show.labels());
    return state.getWarningCount() == 0
        ? result
        : result.addRow(
            "Warning",
            (long) SqlError.NOT_SUPPORTED.number(),
            "The statement had %d warnings or errors, whose text a router does not keep"
                .formatted(state.getWarningCount()));
  }

  private Object getValue(ClientStatement.SessionValue value) {
    return switch (value) {
      case AUTOCOMMIT -> state.isAutocommit() ? 1L : 0L;
      case CONNECTION_ID -> (long) connection.getId();
      case LAST_INSERT_ID -> Values.fromUnsignedBits(state.getLastInsertId());
      case READ_ONLY -> state.isSessionReadOnly() ? 1L : 0L;
      case ROW_COUNT -> connection.getLastAffectedRows();
      case WARNING_COUNT -> (long) state.getWarningCount();
    };
  }

  private void forward(
      ForwardedSql sql, byte[] text, @Nullable Object[] arguments, Target selected) {
    PlanKind kind = sql.getKind();
    if (kind.isWrite() && rollbackGuard.tryCloseForLateWrite()) {
      return;
    }
    rollbackGuard.checkQuery(kind.isWrite());
    if (kind != PlanKind.SELECT) {
      requireWritable(selected);
    }
    if (sql.readsTransactionMode() && (!state.isAutocommit() || state.isSessionReadOnly())) {
      throw ForwardingParser.createRefusal(
          "Reading a changed autocommit or transaction_read_only, other than alone in a SELECT,");
    }
    boolean usesTables = !sql.getTables().isEmpty();
    Transaction transaction = usesTables ? state.joinTransaction() : null;
    StatementPayload payload =
        new StatementPayload(
            getPayloadKind(kind, selected), text, connection.getEncodedArguments());
    ReplayedSettings settings = usesTables ? state.getTransactionSettings() : state.getSettings();
    start(
        new ForwardedQuery(sql, arguments, settings.getEncoding(), payload),
        selected,
        selected.replica() ? null : transaction);
  }

  private void start(ForwardedQuery query, Target selected, @Nullable Transaction transaction) {
    Execution started = new Execution(query.sql(), query.arguments(), selected);
    execution = started;
    byte[] text = query.payload().sql();
    if (connection.cachesTextColumnNames() && !query.sql().getTables().isEmpty()) {
      ForwardingParser parser = state.getSettings().getParser();
      started.reply.setColumnCheck(columns ->
          sentNames.checkColumns(parser.findWildcardShape(text), query.sql().getTables(), columns));
    }
    queries.onQueryStarting();
    QueryOptions options =
        new QueryOptions(
            selected, transaction, connection.countsFoundRows(), connection.getShortCommandBytes());
    started.interruption = context.forward(query, options, started);
    queries.setInterruption(started.interruption);
  }

  private StatementPayload.Kind getPayloadKind(PlanKind kind, Target selected) {
    if (!kind.isWrite()) {
      return kind == PlanKind.SELECT
          ? StatementPayload.Kind.READ
          : StatementPayload.Kind.LOCKING_READ;
    }
    return routing.settings().shardCount() > 1 && !selected.isOneShard()
        ? StatementPayload.Kind.PLACED_WRITE
        : StatementPayload.Kind.WRITE;
  }

  private void requireWritable(Target selected) {
    if (selected.replica()) {
      throw new SqlException(
          SqlError.READ_ONLY,
          "Target '"
              + selected.formatName(routing.settings().database())
              + "' is read-only; use it without @replica");
    }
    if (state.isReadOnly()) {
      throw new SqlException(
          SqlError.READ_ONLY_TRANSACTION, "Cannot execute statement in a READ ONLY transaction.");
    }
  }

  @Override
  public void useDatabase(String name) {
    target = Target.parse(name, routing.settings());
  }

  @Override
  public void rollBackTransaction(SqlError cause) {
    if (state.isInTransaction()) {
      rollbackGuard.onRolledBack(/* mayBeWrite= */ true, cause, state.isAutocommit());
      state.abortTransaction();
    }
  }

  @Override
  public void onStatementFailed() {
    rollbackGuard.onStatementFailed();
  }

  @Override
  public void reset() {
    rollbackGuard.reset();
    state.endTransaction();
    state = createState();
  }

  @Override
  public int getStatusFlags() {
    return state.getStatusFlags()
        | (rollbackGuard.awaitsTransactionEnd() ? StatusFlag.IN_TRANSACTION : 0);
  }

  @Override
  public void close() {
    closed = true;
    context.getSessions().removeSession(connection.getId());
    backgroundParser.close();
    state.endTransaction();
    if (execution != null && !execution.sql.getKind().isWrite()) {
      execution.interruption.run();
    }
  }

  /** Passes one reply to the client, and applies it to the session. */
  private final class Execution implements ForwardedQuery.Receiver {
    final ForwardedSql sql;
    private final @Nullable Object[] arguments;
    private final Target selected;
    private final ForwardedReply reply = connection.beginForwarding();
    Runnable interruption = () -> {};

    Execution(ForwardedSql sql, @Nullable Object[] arguments, Target selected) {
      this.sql = sql;
      this.arguments = arguments;
      this.selected = selected;
    }

    @Override
    public void onChunk(byte[] content, Runnable onConsumed) {
      boolean wasRefused = reply.isRefused();
      connection.runGuarded(() -> reply.sendChunk(content, onConsumed));
      if (reply.isRefused() && !wasRefused) {
        interruption.run();
      }
    }

    @Override
    public void onLastChunk(byte[] content) {
      execution = null;
      rollbackGuard.onQueryFinished();
      connection.runGuarded(() -> reply.sendLastChunk(content));
      int errorNumber = reply.getErrorNumber();
      if (errorNumber == SqlError.CONFLICT.number()) {
        state.abortTransaction();
      } else if (!sql.getTables().isEmpty() || errorNumber != 0) {
        state.onQueryFinished(/* hasFailed= */ errorNumber != 0);
      }
      if (reply.getLastInsertId() != 0) {
        recordInsertId();
      }
      state.setWarningCount(errorNumber == 0 ? reply.getWarningCount() : 1);
      queries.onQueryFinished(
          errorNumber == 0 ? sql.getKind().isWrite() : errorNumber == SqlError.CONFLICT.number());
    }

    @Override
    public void onFailure(SqlException error) {
      execution = null;
      queries.onQueryFinished(new Outcome.Failed(error));
      rollbackGuard.onQueryFinished();
      if (state.isInTransaction()) {
        rollbackGuard.onQueryFailed(sql.getKind().isWrite(), error.error(), state.isAutocommit());
        state.onQueryFinished(/* hasFailed= */ true);
      }
      state.setWarningCount(1);
      connection.runGuarded(() -> reply.sendError(error));
    }

    /** The reply also has an id that the statement has given, or that of an updated row. */
    private void recordInsertId() {
      var insert = sql.findInsert();
      Set<KeyOrigin> origins = new HashSet<>();
      if (insert != null) {
        for (TableDefinition definition :
            context.getRouter().listDefinitions(insert.table().name().name(), selected)) {
          origins.add(KeyOrigin.of(insert, definition, arguments));
        }
      }
      if (insert != null && origins.equals(Set.of(KeyOrigin.GENERATED))) {
        // Under FOUND_ROWS, an upsert that changes nothing counts 1 too.
        boolean isOneRow = insert.rows().size() == 1;
        if (insert.updates().isEmpty()
            || (isOneRow && reply.getAffectedRows() == 1 && !connection.countsFoundRows())) {
          state.setLastInsertId(reply.getLastInsertId());
        } else if (!isOneRow || reply.getAffectedRows() == 1) {
          state.setLastInsertId(null);
        }
      } else if (!origins.equals(Set.of(KeyOrigin.GIVEN))) {
        state.setLastInsertId(null);
      }
    }
  }
}
