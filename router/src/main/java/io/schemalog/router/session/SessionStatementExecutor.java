package io.schemalog.router.session;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.metadata.SchemaSnapshot;
import io.schemalog.router.routing.Target;
import io.schemalog.router.session.local.Introspection;
import io.schemalog.router.session.local.LocalResult;
import io.schemalog.router.session.local.ScalarExpression;
import io.schemalog.router.session.local.SessionState;
import io.schemalog.router.session.local.SessionStatement;
import io.schemalog.router.session.local.SessionVariables;
import io.schemalog.router.session.local.SystemVariable;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes one {@link SessionStatement} and sends its reply. */
final class SessionStatementExecutor {
  private final SessionContext context;
  private final SessionState state;
  private final ScalarExpression.Scope scope;

  SessionStatementExecutor(
      SessionContext context,
      SessionState state,
      Target defaultTarget,
      @Nullable Object[] arguments) {
    this.context = context;
    this.state = state;
    this.scope = new ScalarExpression.Scope(state, defaultTarget, arguments);
  }

  void execute(SessionStatement statement) {
    String database = context.getSettings().database();
    switch (statement) {
      case SessionStatement.Use use -> {
        state.setTarget(Target.parse(use.database(), context.getSettings()));
        sendOk();
      }
      case SessionStatement.Begin begin -> state.commit(() -> beginTransaction(begin.readOnly()));
      case SessionStatement.Commit _ ->
          state.commit(() -> {
            state.resetNextTransaction();
            sendOk();
          });
      case SessionStatement.Rollback _ -> {
        state.rollBack();
        state.resetNextTransaction();
        sendOk();
      }
      case SessionStatement.KillQuery kill ->
          context
              .getSessions()
              .killQuery(
                  kill.connectionId(),
                  state.getConnection(),
                  context.getRouter().getContext().loop());
      case SessionStatement.SetVariables set -> setVariables(set.assignments());
      case SessionStatement.SetNextTransaction set -> setNextTransaction(set.assignments());
      case SessionStatement.SelectValues select -> send(selectValues(select));
      case SessionStatement.ShowVariables show -> send(listVariables(show));
      case SessionStatement.ShowWarnings show -> send(new LocalResult(show.labels()));
      case SessionStatement.ShowDatabases show -> send(Introspection.listDatabases(database, show));
      case SessionStatement.ShowShardVersions show ->
          send(
              Introspection.listShardVersions(
                  context.getRouter().getContext().tracker().view(), show));
      case SessionStatement.ShowTables show ->
          sendFromCurrentViews(
              show.database(), snapshot -> Introspection.listTables(snapshot, show));
      case SessionStatement.ShowColumns show ->
          sendFromCurrentViews(
              show.table().database(),
              snapshot -> Introspection.listColumns(snapshot, database, show));
      case SessionStatement.ShowCreateTable show ->
          sendFromCurrentViews(
              show.table().database(),
              snapshot -> Introspection.showCreateTable(snapshot, database, show));
    }
  }

  private void beginTransaction(@Nullable Boolean readOnly) {
    state.beginTransaction(readOnly);
    sendOk();
  }

  private void setVariables(List<SessionStatement.Assignment> assignments) {
    SessionVariables updated = state.getVariables().apply(assignments, scope);
    if (assignments.stream()
        .anyMatch(assignment -> assignment.name().equals("character_set_server"))) {
      state.getConnection().onServerCharacterSetAssigned();
    }
    Runnable install =
        () -> {
          state.setVariables(updated);
          state.setNextTransaction(assignments, null);
          sendOk();
        };
    if (updated.isAutocommit() && !state.getVariables().isAutocommit()) {
      state.commit(install);
    } else {
      install.run();
    }
  }

  private void setNextTransaction(List<SessionStatement.Assignment> assignments) {
    SessionVariables requested = state.getVariables().apply(assignments, scope);
    if (state.isInTransaction()) {
      // MySQL accepts the statement if the transaction's queries have all failed early.
      state.setNextTransaction(
          assignments.stream()
              .filter(assignment -> assignment.name().equals(SessionVariables.READ_ONLY))
              .toList(),
          requested);
      throw new SqlException(
          SqlError.TRANSACTION_IN_PROGRESS,
          "Transaction characteristics can't be changed while a transaction is in progress");
    }
    state.setNextTransaction(assignments, requested);
    sendOk();
  }

  private LocalResult selectValues(SessionStatement.SelectValues select) {
    LocalResult result = new LocalResult(select.labels());
    if (select.hasRow()) {
      result.addRow(select.values().stream().map(value -> value.evaluate(scope)).toArray());
    }
    return result;
  }

  private LocalResult listVariables(SessionStatement.ShowVariables show) {
    LocalResult result = new LocalResult(show.labels());
    SystemVariable.ALL.keySet().stream()
        .filter(show.filter())
        .forEach(name ->
            result.addRow(
                name,
                Objects.requireNonNull(SystemVariable.ALL.get(name))
                    .formatValue(state.getVariables().get(name))));
    return result;
  }

  /** Runs {@code answer} off the event loop, since its cost grows with the schema. */
  private void sendFromCurrentViews(
      @Nullable String database, Function<SchemaSnapshot, LocalResult> answer) {
    MetadataStatement.sendResult(
        context,
        state,
        state.resolveTarget(scope.defaultTarget(), database),
        Long.MAX_VALUE,
        snapshot -> context.getMetadata().submit(() -> answer.apply(snapshot).encode()));
  }

  private void send(LocalResult result) {
    result.sendTo(state.getConnection());
  }

  private void sendOk() {
    state.getConnection().sendOk(0, 0);
  }
}
