package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.PreparedDescription;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysql.server.SessionHandler;
import io.schemalog.mysql.wire.StatusFlag;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.forwarding.SessionValue;
import io.schemalog.router.forwarding.SetStatement;
import io.schemalog.router.forwarding.StateUse;
import io.schemalog.router.forwarding.StatefulSql;
import io.schemalog.router.forwarding.StatementSplitter;
import io.schemalog.router.forwarding.TableDdl;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.Savepoints;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.session.local.BackgroundParser;
import io.schemalog.router.session.local.Introspection;
import io.schemalog.router.session.local.LocalResult;
import io.schemalog.router.session.local.QueryTracker;
import io.schemalog.router.session.local.RollbackGuard;
import io.schemalog.router.session.local.SessionStatement;
import io.schemalog.router.session.local.SessionStatementParser;
import io.schemalog.router.statistics.StatementRecorder;
import io.schemalog.router.statistics.StatementTrace;
import io.schemalog.router.usage.ClientLabel;
import io.schemalog.router.usage.UsageRecorder;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.query.ColumnReferences;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The session of a MySQL account. It forwards statements on tables to MySQL, and itself keeps the
 * state that pooled connections cannot. Owned by the connection's event loop.
 */
public final class ForwardingSession implements SessionHandler {
  private static final byte[] NO_OPERATION = "DO 0".getBytes(ISO_8859_1);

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
    private @Nullable StatementDigest digest;

    Prepared(ForwardingParser parser, Target target, byte[] sql, ClientStatement parsed) {
      this.parser = parser;
      this.target = target;
      this.sql = sql;
      this.parsed = parsed;
    }

    StatementDigest getDigest() {
      if (digest == null) {
        digest = parser.createDigest(sql, 0, sql.length).withTables(parsed.listTables());
      }
      return digest;
    }

    static long estimateTreeBytes(byte[] sql) {
      return Math.min((long) PARSED_BYTES_PER_BYTE * sql.length, MAX_TREE_BYTES);
    }

    @Override
    public int getParameterCount() {
      return parsed.getParameterCount();
    }

    @Override
    public long estimateParsedBytes() {
      return estimateTreeBytes(sql);
    }

    @Override
    public @Nullable ResultLayout predictColumns() {
      return switch (parsed) {
        case ClientStatement.LocalSelect select -> new LocalResult(select.labels()).createLayout();
        case ClientStatement.ShowConditions show ->
            new LocalResult(show.listLabels()).createLayout();
        default -> null;
      };
    }
  }

  final ForwardingContext context;
  final ClientConnection connection;
  final QueryTracker queries;
  final StatementTrace trace;
  final RollbackGuard rollbackGuard;
  final SentColumnNames sentNames = new SentColumnNames();
  private final RoutingContext routing;
  private final UsageRecorder usage;
  private final ClientLabel client;
  private final BackgroundParser backgroundParser;
  private ForwardingState state;
  private Target target = Target.DEFAULT;
  private @Nullable ForwardedExecution execution;
  private volatile boolean closed;

  public ForwardingSession(
      ForwardingContext context,
      StatementRecorder statistics,
      UsageRecorder usage,
      ClientConnection connection) {
    this.usage = usage;
    this.client = usage.getLabel(connection.getHostAddress(), connection.getAttributes());
    this.trace = statistics.createTrace(connection, this::createDigest);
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

  ForwardingState getState() {
    return state;
  }

  void setExecution(@Nullable ForwardedExecution running) {
    execution = running;
  }

  @Override
  public boolean forwardsStatements() {
    return true;
  }

  @Override
  public void execute(byte[] text, int offset, int length) {
    byte[] sql = Arrays.copyOfRange(text, offset, offset + length);
    StatementSplitter splitter =
        connection.allowsMultiStatements() ? StatementSplitter.findSplitter(sql) : null;
    if (splitter == null) {
      executeText(sql);
    } else {
      readDefaultsIfNeeded(sql, () -> executeNext(splitter));
    }
  }

  private void executeNext(StatementSplitter splitter) {
    byte[] sql = splitter.readStatement(state.getSettings().getParser().dialect());
    connection.setNextStatement(splitter.hasNext() ? () -> executeNext(splitter) : null);
    executeText(sql);
  }

  private void executeText(byte[] sql) {
    trace.begin(sql, 0, sql.length);
    if (state.reserved.isEmpty()) {
      parseAndExecute(sql);
    } else {
      changeTemporaryTableOr(sql, target, () -> parseAndExecute(sql));
    }
  }

  private void parseAndExecute(byte[] sql) {
    parseStatement(
        sql,
        parsed -> {
          if (parsed.getParameterCount() > 0) {
            throw new SqlException(
                SqlError.SYNTAX_ERROR, "Only a prepared statement can contain '?'");
          }
          traceParsed(parsed);
          executeParsed(parsed, sql, ForwardedExecution.NO_ARGUMENTS, target);
        });
  }

  @Override
  public void execute(SessionHandler.Statement statement, @Nullable Object[] arguments) {
    Prepared prepared = (Prepared) statement;
    trace.begin();
    trace.setDigest(prepared.getDigest(), null);
    checkSameSyntax(prepared.parser, state.getSettings().getParser());
    if (state.reserved.isEmpty() || prepared.parsed instanceof ForwardedSql) {
      executeParsed(prepared.parsed, prepared.sql, arguments, prepared.target);
    } else {
      changeTemporaryTableOr(
          prepared.sql,
          prepared.target,
          () -> executeParsed(prepared.parsed, prepared.sql, arguments, prepared.target));
    }
  }

  /** Runs {@code sql} if it is DDL on a temporary table, which its text alone does not show. */
  private void changeTemporaryTableOr(byte[] sql, Target selected, Runnable alternative) {
    ForwardingParser parser = state.getSettings().getParser();
    List<String> tables = parser.listChangedTables(sql);
    TableLookup.findHiddenTables(
        this,
        selected,
        tables,
        () -> {
          StatefulSql change =
              tables.isEmpty()
                  ? null
                  : parser.parseTemporaryChange(sql, state.reserved.temporaryTables.keySet());
          if (change == null) {
            alternative.run();
          } else {
            executeParsed(change, sql, ForwardedExecution.NO_ARGUMENTS, selected);
          }
        });
  }

  static void checkSameSyntax(ForwardingParser atPrepare, ForwardingParser current) {
    if (!atPrepare.equals(current)) {
      throw ForwardingParser.createRefusal(
          "Executing a statement that was prepared under another sql_mode or character set");
    }
  }

  @Override
  public void startPrepare(
      byte[] text, int offset, int length, Consumer<SessionHandler.Statement> listener) {
    byte[] sql = Arrays.copyOfRange(text, offset, offset + length);
    trace.beginPrepare(sql, 0, sql.length);
    Prepared shared =
        state.hasSettings()
            ? context.findStatement(state.getSettings().getParser(), target, sql)
            : null;
    if (shared != null) {
      finishPrepare(shared, listener);
      return;
    }
    parseStatement(
        sql,
        parsed ->
            finishPrepare(
                context.shareStatement(
                    new Prepared(state.getSettings().getParser(), target, sql, parsed)),
                listener));
  }

  private void finishPrepare(Prepared prepared, Consumer<SessionHandler.Statement> listener) {
    traceParsed(prepared.parsed);
    describe(
        prepared.parsed,
        prepared.sql,
        description -> {
          if (description != null) {
            connection.setDescription(description);
          }
          listener.accept(prepared);
        });
  }

  /** Checks a statement as a prepare does, and continues with MySQL's description if it has one. */
  private void describe(
      ClientStatement parsed, byte[] sql, Consumer<@Nullable PreparedDescription> continuation) {
    StatefulSql statement =
        switch (parsed) {
          case ClientStatement.Control(String control) -> {
            var _ = parseControl(control);
            yield null;
          }
          case ClientStatement.Prepare _, ClientStatement.Execute _, ClientStatement.Deallocate _ ->
              throw new SqlException(
                  SqlError.UNSUPPORTED_PREPARED_STATEMENT,
                  "This command is not supported in the prepared statement protocol yet");
          default -> findStatefulForm(parsed, sql);
        };
    if (statement == null) {
      continuation.accept(null);
      return;
    }
    ForwardedSql plain =
        parsed instanceof ForwardedSql forwarded
                && state.reserved.isEmpty()
                && !hasUnknownTable(forwarded)
            ? forwarded
            : null;
    DescriptionCache.Key key =
        plain == null ? null : context.createKey(plain, sql, state.getSettings(), target);
    PreparedDescription cached =
        key == null ? null : context.descriptions.find(key, connection.cachesColumnNames());
    if (cached != null) {
      continuation.accept(cached);
      return;
    }
    ForwardedExecution step =
        ForwardedExecution.createStep(
            this,
            target,
            reply -> {
              PreparedDescription description = PreparedDescription.decode(reply);
              if (description.parameterCount() != parsed.getParameterCount()) {
                throw ForwardingParser.createRefusal(
                    "A statement whose placeholders MySQL counts differently");
              }
              if (key != null) {
                context.descriptions.put(key, description);
              }
              continuation.accept(description);
            });
    step.markAsDescription();
    if (plain != null) {
      // A stateful run would need a transaction on the primary, also for a session on replicas.
      step.start(plain, sql, target, null, /* usesRows= */ false);
    } else {
      runStateful(step, statement, _ -> {});
    }
  }

  /** Continues once MySQL's own {@code sql_mode} is known, which the first statement waits for. */
  private void readDefaultsIfNeeded(byte[] sql, Runnable continuation) {
    if (state.hasSettings()) {
      continuation.run();
    } else {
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
            continuation.run();
          });
    }
  }

  private void parseStatement(byte[] sql, Consumer<ClientStatement> continuation) {
    if (!state.hasSettings()) {
      readDefaultsIfNeeded(sql, () -> parseStatement(sql, continuation));
      return;
    }
    ForwardingParser parser = state.getSettings().getParser();
    if (sql.length > MAX_UNCHARGED_LENGTH) {
      connection.reserveCommandMemory(Prepared.estimateTreeBytes(sql));
    }
    if (sql.length <= BackgroundParser.MAX_INLINE_TEXT_BYTES) {
      continuation.accept(context.shapes.parseStatement(parser, sql));
    } else {
      backgroundParser.parseText(_ -> parser.parseStatement(sql), continuation);
    }
  }

  /** Runs the router's own {@code select} without tables, and continues with its first row. */
  void queryRow(
      String select, ReplayedSettings settings, Consumer<List<@Nullable String>> continuation) {
    var _ =
        context.forward(
            ForwardedQuery.ofInternalRead(select, settings.getEncoding()),
            new QueryOptions(target, null, false, 0),
            new CollectedReply(
                connection,
                reply -> {
                  checkOpen();
                  continuation.accept(ResultPackets.readFirstRow(reply));
                }));
  }

  /** A later step of a statement must not begin a transaction that nothing would end. */
  void checkOpen() {
    if (closed) {
      throw new SqlException(SqlError.CONFLICT, "The connection has closed");
    }
  }

  private void executeParsed(
      ClientStatement parsed, byte[] sql, @Nullable Object[] arguments, Target selected) {
    if (state.reserved.link.hasLostReservation()) {
      closeForLoss("its Schemalog server was lost");
      return;
    }
    if (!(parsed instanceof ClientStatement.ShowConditions
        || parsed instanceof ClientStatement.Execute)) {
      state.values.diagnostics.beginStatement();
    }
    switch (parsed) {
      case ForwardedSql forwarded -> forward(forwarded, sql, createExecution(selected, arguments));
      case StatefulSql stateful -> executeStateful(stateful, createExecution(selected, arguments));
      case ClientStatement.Savepoint savepoint -> executeSavepoint(savepoint);
      case TableDdl ddl when state.reserved.getTableLockShard() >= 0 && ddl.togglesKeys() ->
          connection.sendOk(0, 0);
      case TableDdl ddl -> {
        if (!rollbackGuard.tryCloseForLateWrite()) {
          rollbackGuard.checkQuery(/* isWrite= */ true);
          createExecution(selected, arguments).requireWritable();
          if (state.reserved.getTableLockShard() >= 0) {
            // It runs on another connection, which would wait for the session's own lock.
            throw ForwardingParser.createRefusal("A schema change under LOCK TABLES");
          }
          confirmNamedLocks(() ->
              new ForwardedDdl(this, context, state, connection, selected, () -> closed)
                  .execute(ddl));
        }
      }
      case ClientStatement.Empty _ -> connection.sendOk(0, 0);
      case ClientStatement.Control(String text) -> executeControl(parseControl(text));
      case ClientStatement.BeginSnapshot begin -> beginSnapshot(begin);
      case ClientStatement.ShowConditions show ->
          state.values.diagnostics.listConditions(show).sendTo(connection);
      case ClientStatement.LocalSelect select -> {
        rollbackGuard.onBatchEnded();
        LocalResult result =
            new LocalResult(select.labels())
                .addRow(select.values().stream().map(this::getValue).toArray());
        state.values.setFoundRows(1);
        result.sendTo(connection);
      }
      case SetStatement set -> executeSet(set, createExecution(selected, arguments));
      case ClientStatement.Prepare prepare ->
          readRoutineVariables(
              prepare.variable() == null ? List.of() : List.of(prepare.variable()),
              () -> executePrepare(prepare));
      case ClientStatement.Execute execute ->
          readRoutineVariables(execute.variables(), () -> executeNamed(execute));
      case ClientStatement.Deallocate(String name) -> {
        state.namedStatements.remove(name);
        connection.sendOk(0, 0);
      }
    }
  }

  private ForwardedExecution createExecution(Target selected, @Nullable Object[] arguments) {
    return new ForwardedExecution(this, selected, arguments, connection.getEncodedArguments());
  }

  /** Continues once the session has the variables {@code names}, which a routine may have set. */
  private void readRoutineVariables(List<String> names, Runnable continuation) {
    state.values.variables.checkKnown(names);
    if (state.reserved.getRoutineShard() < 0
        || state.values.variables.getNames().containsAll(names)) {
      continuation.run();
      return;
    }
    StateUse use =
        new StateUse(Set.of(), Set.copyOf(names), Set.of(), Set.of(), List.of(), null, null);
    runStateful(
        ForwardedExecution.createStep(this, target, _ -> continuation.run()),
        new StatefulSql(
            StatefulSql.Kind.EXPRESSIONS,
            ForwardedSql.ofInternalRead(),
            NO_OPERATION,
            use,
            List.of(),
            List.of()),
        state.values.variables::putAll);
  }

  private void executePrepare(ClientStatement.Prepare prepare) {
    ForwardingParser parser = state.getSettings().getParser();
    byte[] sql = state.namedStatements.beginPrepare(prepare, parser);
    parseStatement(
        sql,
        parsed ->
            describe(
                parsed,
                sql,
                _ -> {
                  state.namedStatements.add(
                      prepare.name(), parser, sql, parsed.getParameterCount());
                  connection.sendOk(0, 0);
                }));
  }

  private void executeNamed(ClientStatement.Execute execute) {
    NamedStatements.Bound bound =
        state.namedStatements.bindArguments(execute, state.getSettings().getParser());
    if (execute.variables().isEmpty()) {
      executeText(bound.sql());
      return;
    }
    parseStatement(
        bound.sql(),
        parsed -> {
          ForwardedExecution started =
              new ForwardedExecution(this, target, bound.arguments(), null);
          started.setArgumentVariables(execute.variables());
          state.values.diagnostics.beginStatement();
          if (parsed instanceof SetStatement set) {
            executeSet(set, started);
          } else {
            executeStateful(requireNonNull(findStatefulForm(parsed, bound.sql())), started);
          }
        });
  }

  /** Returns what MySQL runs for {@code parsed}, or null if the router itself executes it. */
  private static @Nullable StatefulSql findStatefulForm(ClientStatement parsed, byte[] sql) {
    return switch (parsed) {
      case ForwardedSql forwarded -> StatefulSql.of(StatefulSql.Kind.PLAIN, forwarded, sql);
      case StatefulSql stateful -> stateful;
      case SetStatement set -> set.evaluation();
      default -> null;
    };
  }

  private void executeSet(SetStatement set, ForwardedExecution evaluation) {
    List<SessionStatement.Assignment> names =
        set.assignments().stream()
            .map(assignment -> new SessionStatement.Assignment(assignment.name(), null))
            .toList();
    if (!rollbackGuard.tryRefuseStatement(new SessionStatement.SetVariables(names))) {
      new ForwardedSet(this, state, connection).execute(set, evaluation);
    }
  }

  private void executeSavepoint(ClientStatement.Savepoint statement) {
    Transaction transaction = state.joinTransaction();
    Savepoints savepoints = transaction == null ? new Savepoints() : transaction.getSavepoints();
    List<Savepoints.Undo> undos = List.of();
    switch (statement.action()) {
      case CREATE -> savepoints.add(statement.name());
      case RELEASE -> savepoints.release(statement.name());
      case ROLL_BACK -> undos = savepoints.rollBackTo(statement.name());
    }
    if (undos.isEmpty()) {
      connection.sendOk(0, 0);
    } else {
      undoOnShards(undos, transaction);
    }
  }

  /** The reply of the last shard is the client's. */
  private void undoOnShards(List<Savepoints.Undo> undos, @Nullable Transaction transaction) {
    ForwardedExecution execution =
        new ForwardedExecution(this, target, ForwardedExecution.NO_ARGUMENTS, null);
    if (undos.size() > 1) {
      execution.collectReply(_ -> undoOnShards(undos.subList(1, undos.size()), transaction));
    }
    execution.startControl(undos.getFirst().sql(), undos.getFirst().shard(), transaction);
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
          beginTransaction(begin.readOnly(), () -> connection.sendOk(0, 0));
      case SessionStatement.Commit _ -> commit(this::endTransaction);
      case SessionStatement.Rollback _ -> endTransaction();
      case SessionStatement.KillQuery kill ->
          context.getSessions().killQuery(kill.connectionId(), connection, routing.loop());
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

  /** As in MySQL, it commits the open transaction and releases the table locks first. */
  private void beginTransaction(@Nullable Boolean isReadOnly, Runnable continuation) {
    Runnable begin =
        () -> {
          state.beginTransaction(isReadOnly);
          continuation.run();
        };
    commit(() -> {
      if (state.reserved.getTableLockShard() < 0) {
        begin.run();
      } else {
        runStateful(
            ForwardedExecution.createStep(this, target, _ -> begin.run()),
            StatefulSql.of(
                StatefulSql.Kind.UNLOCK_TABLES,
                ForwardedSql.ofInternalRead(),
                "UNLOCK TABLES".getBytes(ISO_8859_1)),
            _ -> {});
      }
    });
  }

  private void beginSnapshot(ClientStatement.BeginSnapshot begin) {
    if (target.replica()) {
      throw ForwardingParser.createRefusal("WITH CONSISTENT SNAPSHOT on replicas");
    }
    if (!rollbackGuard.tryRefuseStatement(new SessionStatement.Begin(begin.isReadOnly()))) {
      List<Integer> shards = target.listShards(routing.settings().shardCount());
      beginTransaction(begin.isReadOnly(), () -> takeSnapshots(shards.iterator()));
    }
  }

  private void takeSnapshots(Iterator<Integer> shards) {
    if (shards.hasNext()) {
      ForwardedExecution.createStep(this, target, _ -> takeSnapshots(shards))
          .startControl(
              "START TRANSACTION WITH CONSISTENT SNAPSHOT", shards.next(), state.findTransaction());
    } else {
      connection.sendOk(0, 0);
    }
  }

  /** Commits the open transaction, if any, and then continues; an error is the reply instead. */
  void commit(Runnable continuation) {
    Runnable guarded =
        () -> {
          try {
            checkOpen();
            continuation.run();
          } catch (SqlException e) {
            connection.sendError(e);
          }
        };
    if (state.isInTransaction()) {
      confirmNamedLocks(() -> state.commit(guarded));
    } else {
      state.commit(guarded);
    }
  }

  /**
   * Continues if the session still has its named locks. Their connection can end unnoticed while
   * the session writes on another.
   */
  private void confirmNamedLocks(Runnable continuation) {
    if (!state.reserved.mayHoldNamedLocks()) {
      continuation.run();
      return;
    }
    ForwardedExecution step = ForwardedExecution.createStep(this, target, _ -> continuation.run());
    step.startControl("DO 0", ReservedState.NAMED_LOCK_SHARD, state.findTransaction());
  }

  private Object getValue(SessionValue value) {
    long bits = requireNonNull(state.values.findValue(value));
    return value.isUnsigned() ? Values.fromUnsignedBits(bits) : bits;
  }

  private void forward(ForwardedSql sql, byte[] text, ForwardedExecution started) {
    boolean isWrite = sql.getKind().isWrite();
    if (!state.reserved.isEmpty()
        || (isWrite && !state.values.variables.isEmpty())
        || hasUnknownTable(sql)) {
      forward(started, StatefulSql.of(StatefulSql.Kind.PLAIN, sql, text));
    } else if (admitStatement(isWrite)) {
      recordUses(sql);
      if (sql.getKind() != PlanKind.SELECT) {
        started.requireWritable();
      }
      boolean usesTables = !sql.getTables().isEmpty();
      Transaction transaction = usesTables ? state.joinTransaction() : null;
      started.start(
          sql, text, started.target, started.target.replica() ? null : transaction, usesTables);
    }
  }

  private void recordUses(ForwardedSql sql) {
    List<ColumnReferences> columns = sql.listColumnUses();
    for (int index = 0; index < columns.size(); index++) {
      usage.recordUse(
          sql.getTables().get(index), columns.get(index), client, System.currentTimeMillis());
    }
  }

  private boolean hasUnknownTable(ForwardedSql sql) {
    List<String> tables = sql.getTables();
    for (int index = 0; index < tables.size(); index++) {
      if (!context.hasTable(tables.get(index))) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the connection has been closed instead. */
  private boolean admitStatement(boolean isWrite) {
    if (isWrite && rollbackGuard.tryCloseForLateWrite()) {
      return false;
    }
    rollbackGuard.checkQuery(isWrite);
    return true;
  }

  private void executeStateful(StatefulSql statement, ForwardedExecution started) {
    switch (statement.kind()) {
      case UNLOCK_TABLES -> {
        if (state.reserved.getTableLockShard() < 0) {
          connection.sendOk(0, 0);
        } else {
          commitAndForward(statement, started);
        }
      }
      case LOCK_TABLES, COMMITTING_CHANGE -> commitAndForward(statement, started);
      default -> forward(started, statement);
    }
  }

  private void commitAndForward(StatefulSql statement, ForwardedExecution started) {
    if (statement.kind() == StatefulSql.Kind.LOCK_TABLES) {
      // A refusal must commit nothing.
      var _ = started.requireOneShard("LOCK TABLES");
    }
    if (!rollbackGuard.tryRefuseStatement(new SessionStatement.Commit())) {
      commit(() -> {
        state.discardTransaction();
        forward(started, statement);
      });
    }
  }

  /** Runs {@code statement} for the client. */
  void forward(ForwardedExecution started, StatefulSql statement) {
    boolean isWrite = statement.sql().getKind().isWrite();
    if (!admitStatement(isWrite)) {
      return;
    }
    Runnable run = () -> runStateful(started, statement, state.values.variables::putAll);
    if ((isWrite || !statement.routines().isEmpty()) && !state.isInTransaction()) {
      confirmNamedLocks(run);
    } else {
      run.run();
    }
  }

  /** {@code variableConsumer} gets the user variables that {@code statement} may have assigned. */
  void runStateful(
      ForwardedExecution started,
      StatefulSql statement,
      Consumer<Map<String, UserValue>> variableConsumer) {
    if (!started.isDescription()) {
      recordUses(statement.sql());
    }
    new TableLookup(
            this,
            statement.sql(),
            started.target,
            view -> {
              if (started.isDescription()) {
                new StatefulRun(started, statement, variableConsumer).start(view, null);
              } else {
                runWithRoutines(started, statement, variableConsumer, view, 0);
              }
            })
        .start();
  }

  /** {@code mismatchCount} counts the earlier attempts, whose stored programs were misjudged. */
  private void runWithRoutines(
      ForwardedExecution started,
      StatefulSql statement,
      Consumer<Map<String, UserValue>> variableConsumer,
      @Nullable String view,
      int mismatchCount) {
    started.setProgramRetry(() -> {
      checkOpen();
      runWithRoutines(started, statement, variableConsumer, view, mismatchCount + 1);
    });
    context.routines.findRoutines(
        this,
        statement,
        started.target,
        found ->
            new StatefulRun(started, statement, variableConsumer)
                .start(view, RoutineLookup.widen(found, view != null, mismatchCount)));
  }

  /** Answers the current command with {@link #createLoss}, and closes the connection. */
  void closeForLoss(String reason) {
    connection.closeWithError(createLoss(reason));
  }

  static SqlException createLoss(String reason) {
    return new SqlException(
        SqlError.CONNECTION_ABORTED,
        "The session has lost its MySQL connection, with its temporary tables and locks: %s; connect again"
            .formatted(reason));
  }

  /** A statement that outlasts its session may have reserved a connection. */
  void releaseIfClosed() {
    if (closed) {
      state.reserved.link.releaseAll();
    }
  }

  @Override
  public void onErrorSent(int number, String message) {
    trace.onErrorSent(number);
    state.values.diagnostics.setError(number, message);
  }

  @Override
  public void onReplySent() {
    trace.onReplySent();
  }

  private void traceParsed(ClientStatement parsed) {
    StatementDigest cached = parsed instanceof ForwardedSql sql ? sql.findCachedDigest() : null;
    if (cached == null) {
      trace.setTables(parsed.listTables());
    } else {
      trace.setDigest(cached, null);
    }
  }

  /** Without the session's {@code sql_mode}, the end of a string is not known. */
  private StatementDigest createDigest(byte[] sql, int offset, int length) {
    return state.hasSettings()
        ? state.getSettings().getParser().createDigest(sql, offset, length)
        : StatementDigest.ofLabel("(first statement of a session)");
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
    state.reserved.link.releaseAll();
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
    trace.close();
    context.getSessions().removeSession(connection.getId());
    backgroundParser.close();
    state.endTransaction();
    if (execution != null) {
      execution.abandon();
    }
    releaseIfClosed();
  }
}
