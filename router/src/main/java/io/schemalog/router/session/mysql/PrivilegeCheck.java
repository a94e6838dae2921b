package io.schemalog.router.session.mysql;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import java.util.Set;

/**
 * Receives MySQL's description of a statement that the router has refused. The {@code refusal} may
 * name tables and columns, so an account that may not use them gets MySQL's error instead.
 */
final class PrivilegeCheck implements ForwardedQuery.Receiver {
  /** For a database, a table, a column and a routine. */
  private static final Set<Integer> ACCESS_ERRORS = Set.of(1044, 1142, 1143, 1370);

  private final ClientConnection connection;
  private final SqlException refusal;
  private boolean hasChunks;

  PrivilegeCheck(ClientConnection connection, SqlException refusal) {
    this.connection = connection;
    this.refusal = refusal;
  }

  @Override
  public void onChunk(byte[] content, Runnable onConsumed) {
    hasChunks = true;
    onConsumed.run();
  }

  @Override
  public void onLastChunk(byte[] content) {
    connection.runGuarded(() -> {
      if (!hasChunks && ACCESS_ERRORS.contains(ResultPackets.readErrorNumber(content))) {
        connection.beginForwarding().sendLastChunk(content);
      } else {
        connection.sendError(refusal);
      }
    });
  }

  @Override
  public void onFailure(SqlException error) {
    connection.runGuarded(() -> connection.sendError(refusal));
  }
}
