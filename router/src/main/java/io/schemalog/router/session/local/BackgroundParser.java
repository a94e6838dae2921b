package io.schemalog.router.session.local;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.query.QueryParser;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Parses one connection's long statements on the worker thread. Owned by its event loop. */
public final class BackgroundParser {
  /** Parsing a longer text can take milliseconds. */
  public static final int MAX_INLINE_TEXT_BYTES = 16 << 10;

  private final RoutingContext routing;
  private final ClientConnection connection;
  private boolean closed;

  public BackgroundParser(RoutingContext routing, ClientConnection connection) {
    this.routing = routing;
    this.connection = connection;
  }

  /**
   * Runs {@code parse} on the worker, and then {@code continuation} on the event loop. An exception
   * of either becomes the command's reply.
   */
  public <T> void parseText(Function<QueryParser, T> parse, Consumer<T> continuation) {
    QueryParser parser = new QueryParser(routing.plans(), InstantSource.system());
    CompletableFuture.supplyAsync(() -> parse.apply(parser), routing.mergeExecutor())
        .thenAcceptAsync(
            parsed -> {
              if (closed) {
                // The statement must not begin a transaction that nothing would end.
                throw new SqlException(SqlError.CONFLICT, "The connection has closed");
              }
              continuation.accept(parsed);
            },
            routing.loop())
        .exceptionallyAsync(
            failure -> {
              connection.sendError(RoutingErrors.toSqlException(failure));
              return null;
            },
            routing.loop());
  }

  public void close() {
    closed = true;
  }
}
