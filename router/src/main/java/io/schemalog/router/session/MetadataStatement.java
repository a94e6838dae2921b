package io.schemalog.router.session;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.ResultTable;
import io.schemalog.router.metadata.MetadataQuery;
import io.schemalog.router.metadata.MetadataResult;
import io.schemalog.router.metadata.SchemaSnapshot;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.session.local.Introspection;
import io.schemalog.router.session.local.SessionState;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One execution of a query on {@code information_schema}. Owned by the connection's event loop. */
@SuppressWarnings("ArrayRecordComponent")
record MetadataStatement(
    SessionContext context, SessionState state, MetadataQuery query, @Nullable Object[] arguments) {

  void execute(Target defaultTarget) {
    // The answers would lack MySQL's foreign keys, checks, engines and views.
    context.requireStandIns("Queries on information_schema");
    String table = query.getRequiredTable();
    sendResult(
        context,
        state,
        state.resolveTarget(defaultTarget, query.getDatabaseName()),
        query.hasLimit() ? Long.MAX_VALUE : state.getVariables().getSelectLimit(),
        snapshot ->
            table != null && snapshot.findTable(table) == null
                ? CompletableFuture.failedFuture(
                    RoutingErrors.createNoSuchTable(context.getSettings().database(), table))
                : context
                    .getMetadata()
                    .submit(query, arguments, state.getVariables().getCollation(), snapshot));
  }

  /** Answers from views that include every change acknowledged before the statement. */
  static void sendResult(
      SessionContext context,
      SessionState state,
      Target target,
      long maxRowCount,
      Function<SchemaSnapshot, CompletableFuture<MetadataResult>> submit) {
    state.onTablePossiblyUsed();
    ClientConnection connection = state.getConnection();
    RoutingContext routing = context.getRouter().getContext();
    BiConsumer<MetadataResult, @Nullable Throwable> reply =
        (result, failure) -> {
          if (failure != null) {
            SqlException error = RoutingErrors.toSqlException(failure);
            connection.sendError(
                error.error() == SqlError.NO_SUCH_TABLE && !target.isOneShard()
                    ? context.getRouter().qualifyAbsenceError(error)
                    : error);
            return;
          }
          int rowCount = (int) Math.min(result.rowCount(), maxRowCount);
          connection.sendRows(
              new ResultLayout(result.fields()), ResultTable.NONE, rowCount, result.rows());
        };
    context
        .getRouter()
        .refreshViews(
            target,
            error -> {
              if (error != null) {
                connection.sendError(error);
                return;
              }
              connection.runGuarded(() -> {
                SchemaSnapshot snapshot =
                    Introspection.createSnapshot(
                        routing.tracker().view(), routing.settings().database(), target);
                var _ =
                    submit
                        .apply(snapshot)
                        .whenCompleteAsync(
                            (result, failure) ->
                                connection.runGuarded(() -> reply.accept(result, failure)),
                            routing.loop());
              });
            });
  }
}
