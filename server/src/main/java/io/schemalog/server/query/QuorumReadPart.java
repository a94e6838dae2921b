package io.schemalog.server.query;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.Role;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoredTable;
import java.util.NavigableSet;

/**
 * One server's half of a quorum read, whose rule {@link LogTail} states. It never waits: after any
 * response but rows, the router leaves the read to the primary.
 */
final class QuorumReadPart extends StatementRun {
  /** The router holds both results to compare them, outside its budget for results. */
  private static final int MAX_RESULT_BYTES = 16 << 10;

  private long membership;

  QuorumReadPart(
      StandInExecutor service, RouterConnection connection, QueryRequest.Execute request) {
    super(service, connection, request);
  }

  void start() {
    ServerContext context = service.getContext();
    RowStore rows = context.rows();
    StoredTable table = rows.findTable(request.table());
    LogTail tail = context.log().role() == Role.RECOVERING ? null : context.log().findTail();
    if (tail == null
        || mayLackOverdueWrite()
        || table == null
        || table.getLayout().isRekeying()
        || rows.isDiscarded()
        || findRefusal(table) != null) {
      decline();
      return;
    }
    NavigableSet<byte[]> changedKeys =
        service.getTailChanges(tail).findChangedKeys(request.table(), table.getLayout());
    if (changedKeys == null) {
      decline();
      return;
    }
    membership = tail.membership();
    execute(new UnchangedRowReader(table.getView(rows.getCurrentView()), changedKeys));
  }

  /** A primary may yet commit a write that only it holds, and whose client has got 9005. */
  private boolean mayLackOverdueWrite() {
    ServerContext context = service.getContext();
    return context.log().getLeaseAgeMillis() >= context.options().getLeaseDuration().toMillis();
  }

  @Override
  void onResult(ExecutionResult result) {
    ExecutionResult.Rows rows = (ExecutionResult.Rows) result;
    connection.respond(createResponse(membership, rows));
  }

  @Override
  void checkResultSize(int byteCount) {
    if (byteCount > MAX_RESULT_BYTES) {
      throw new SqlException(SqlError.RESULT_TOO_LARGE, "The result exceeds MAX_RESULT_BYTES");
    }
  }

  @Override
  void onError(SqlException error) {
    decline();
  }

  private void decline() {
    connection.respond(
        new QueryResponse.ServerBehind(
            request.correlationId(), service.getContext().state().getSchemaIndex(), null));
  }
}
