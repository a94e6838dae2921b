package io.schemalog.router.session;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.router.metadata.MetadataQuery;
import io.schemalog.router.metadata.SchemaSnapshot;
import io.schemalog.router.routing.RoutingContext;
import io.schemalog.router.routing.RoutingErrors;
import io.schemalog.router.routing.Target;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a query on {@code information_schema}. Owned by the connection's event loop. */
@SuppressWarnings("ArrayRecordComponent")
record MetadataStatement(
    SessionContext context, SessionState state, MetadataQuery query, @Nullable Object[] arguments) {

  /** Throws {@code error} unless the UTF-8 text is a {@link MetadataQuery}. */
  static void requireRecognized(byte[] sql, int offset, int length, Supplier<SqlException> error) {
    if (MetadataQuery.parse(sql, offset, length) == null) {
      throw error.get();
    }
  }

  /** Answers from views that include every change acknowledged before the statement. */
  void execute(Target defaultTarget) {
    Target target = state.resolveTarget(defaultTarget, query.getDatabaseName());
    context
        .getRouter()
        .refreshViews(
            target,
            error -> {
              if (error == null) {
                submit(target);
              } else {
                state.getConnection().sendError(error);
              }
            });
  }

  private void submit(Target target) {
    ClientConnection connection = state.getConnection();
    RoutingContext routing = context.getRouter().getContext();
    SchemaSnapshot snapshot =
        new SchemaSnapshot(
            target.toString(), List.copyOf(new Introspection(routing).listCatalogs(target)));
    String table = query.getRequiredTable();
    if (table != null && snapshot.findTable(table) == null) {
      connection.sendError(RoutingErrors.createNoSuchTable(table));
      return;
    }
    long maxRowCount = query.hasLimit() ? Long.MAX_VALUE : state.getVariables().getSelectLimit();
    var _ =
        context
            .getMetadata()
            .submit(query, arguments, state.getVariables().getCollation(), snapshot)
            .whenCompleteAsync(
                (result, failure) -> {
                  if (failure != null) {
                    connection.sendError(RoutingErrors.toSqlException(failure));
                    return;
                  }
                  int rowCount = (int) Math.min(result.rowCount(), maxRowCount);
                  connection.sendRows(
                      new ResultLayout(result.fields()), "", "", rowCount, result.rows());
                },
                routing.loop());
  }
}
