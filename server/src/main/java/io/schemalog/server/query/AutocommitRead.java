package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoredTable;

/** A SELECT outside a transaction. It reads a snapshot of the applied state and takes no lock. */
final class AutocommitRead extends StatementRun {
  private final boolean bestEffort;

  private long term;

  /** {@code bestEffort} tells that the router repeats the request if the response is lost. */
  AutocommitRead(
      StandInExecutor service,
      RouterConnection connection,
      QueryRequest.Execute request,
      boolean bestEffort) {
    super(service, connection, request);
    this.bestEffort = bestEffort;
  }

  /** {@code witnessedTerm} is another member's term after the read arrived at its router, or 0. */
  void start(long witnessedTerm) {
    ReplicatedLog log = service.getContext().log();
    // A replica may have served any committed entry, and only the read index waits to apply those.
    boolean isApplying = log.appliedIndex() < log.commitIndex();
    boolean isWitnessed = witnessedTerm > 0 && witnessedTerm == log.term() && !isApplying;
    if (request.readMode() == ReadMode.REPLICA ? mayBeDeposedBeyondMaxLag() : !isWitnessed) {
      confirmAndRead();
    } else {
      read();
    }
  }

  private boolean mayBeDeposedBeyondMaxLag() {
    ServerContext context = service.getContext();
    return context.log().role() == Role.PRIMARY
        && context.log().getLeaseAgeMillis() > context.options().maxReplicaLag().toMillis();
  }

  private void confirmAndRead() {
    WritePath path = service.findWritePath();
    if (path == null) {
      respondNotPrimary();
      return;
    }
    path.getTerm()
        .confirm(succeeded -> {
          if (succeeded) {
            read();
          } else {
            respondNotPrimary();
          }
        });
  }

  private void read() {
    if (connection.waitIfCongested(this::read)) {
      return;
    }
    ServerContext context = service.getContext();
    boolean replicaRead = request.readMode() == ReadMode.REPLICA;
    WritePath path = service.findWritePath();
    if (!replicaRead && path == null) {
      respondNotPrimary();
      return;
    }
    RowStore rows = context.rows();
    StoredTable table = rows.findTable(request.table());
    boolean rekeying = table != null && table.getLayout().isRekeying();
    boolean isBehind =
        replicaRead
            ? rekeying
                || rows.isDiscarded()
                || context.log().role() == Role.RECOVERING
                || exceedsMaxLag()
            : requireNonNull(path).hasOverdueWrite(request.table());
    QueryResponse refusal =
        isBehind
            ? new QueryResponse.ServerBehind(
                request.correlationId(), context.state().getSchemaIndex(), null)
            : findRefusal(table);
    if (refusal != null) {
      connection.respond(refusal);
    } else if (rekeying) {
      requireNonNull(table).awaitBuild(this::read);
    } else {
      term = context.log().term();
      execute(requireNonNull(table).getView(rows.getCurrentView()));
    }
  }

  /** The router has chosen this server by a heartbeat, which may be old. */
  private boolean exceedsMaxLag() {
    ServerContext context = service.getContext();
    return context.log().lagMillis() > context.options().maxReplicaLag().toMillis();
  }

  @Override
  void onResult(ExecutionResult result) {
    ExecutionResult.Rows rows = (ExecutionResult.Rows) result;
    QueryResponse response = createResponse(term, rows);
    connection.respond(
        response, bestEffort && rows.content().size() <= Connection.MAX_DATAGRAM_PAYLOAD_BYTES);
  }

  @Override
  void onError(SqlException error) {
    connection.respond(new QueryResponse.Failed(request.correlationId(), error));
  }

  private void respondNotPrimary() {
    connection.respond(
        StandInExecutor.createNotPrimary(
            service.getContext().log(), request.correlationId(), false));
  }
}
