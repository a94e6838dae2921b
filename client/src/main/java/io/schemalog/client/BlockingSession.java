package io.schemalog.client;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.IoThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A synchronous session for set-up and monitoring, which reconnects when needed. Used by one thread
 * at a time, never by the loop's own.
 */
public final class BlockingSession implements AutoCloseable {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final IoThread loop;
  private final MysqlEndpoint endpoint;
  private final String database;
  private @Nullable MysqlConnection connection;

  public BlockingSession(IoThread loop, MysqlEndpoint endpoint, String database) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.database = database;
  }

  /**
   * Sends {@code sql} once and returns the rows as text.
   *
   * @throws StatementException on an error, a connection failure or a timeout
   */
  public List<List<String>> execute(String sql) {
    try {
      if (connection == null || !connection.isOpen()) {
        connection = MysqlConnection.open(loop, endpoint, database).join();
      }
      MysqlConnection target = connection;
      RowCollector collector = new RowCollector();
      loop.getNettyLoop().execute(() -> collector.send(target, sql));
      return collector.result.orTimeout(STATEMENT_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof StatementException refusal) {
        throw refusal;
      }
      close();
      throw new StatementException(
          "no answer from " + endpoint + ": " + exception.getCause(), exception);
    }
  }

  /** Like {@link #execute}, but repeats {@code sql} after transient failures. */
  public List<List<String>> executeIdempotent(String sql) {
    Deadline deadline = Deadline.after(RETRY_TIMEOUT);
    while (true) {
      try {
        return execute(sql);
      } catch (StatementException exception) {
        if (!exception.isTransient() || deadline.hasPassed()) {
          throw exception;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private static final class RowCollector implements ResponseHandler {
    private final CompletableFuture<List<List<String>>> result = new CompletableFuture<>();
    private final List<List<String>> rows = new ArrayList<>();

    void send(MysqlConnection connection, String sql) {
      if (connection.isOpen()) {
        connection.sendText(sql, this);
      } else {
        onDisconnect(new IOException("connection closed"));
      }
    }

    @Override
    public void onRow(ResultRow row) {
      String[] values = new String[row.getColumnCount()];
      Arrays.setAll(values, row::getText);
      rows.add(Arrays.asList(values));
    }

    @Override
    public void onSuccess(long affectedRowCount) {
      result.complete(rows);
    }

    @Override
    public void onError(ServerError error) {
      result.completeExceptionally(new StatementException(error));
    }

    @Override
    public void onDisconnect(Throwable cause) {
      result.completeExceptionally(cause);
    }
  }
}
