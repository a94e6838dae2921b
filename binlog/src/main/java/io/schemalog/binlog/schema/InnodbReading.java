package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/**
 * One reading of InnoDB's dictionary. It opens every table of the server, takes about 1 ms for each
 * that is not cached, and cannot be interrupted. See journal/attach-time.md.
 *
 * @param tables lacks those that a running statement is building
 * @param executed has every transaction that preceded the end of the reading
 */
record InnodbReading(Outcome outcome, List<Table> tables, GtidSet executed) {
  private static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;
  private static final int MISSING_PRIVILEGE_ERROR = 1227;

  /** By server UUID. Limits this process's background readings, each of which takes a core. */
  private static final Map<String, Semaphore> SEMAPHORES = new ConcurrentHashMap<>();

  enum Outcome {
    COMPLETE,
    LOCKED,
    MISSING_PRIVILEGE,
    TIMED_OUT
  }

  /** One table or partition, whose {@code name} is in MySQL's encoding for file names. */
  record Table(String name, long id, int rowVersionCount) {}

  static InnodbReading read(ServerFacts server, MysqlSession session, int lockTimeoutSeconds)
      throws SQLException {
    session.execute("SET lock_wait_timeout = " + lockTimeoutSeconds);
    List<List<String>> rows;
    try {
      rows =
          session.queryRows(
              "SELECT name, table_id, total_row_versions FROM information_schema.innodb_tables WHERE name NOT LIKE '%/#sql%'");
    } catch (SQLException failure) {
      return new InnodbReading(classifyFailure(server, failure), List.of(), GtidSet.EMPTY);
    }
    return new InnodbReading(
        Outcome.COMPLETE,
        rows.stream()
            .map(row ->
                new Table(row.get(0), Long.parseLong(row.get(1)), Integer.parseInt(row.get(2))))
            .toList(),
        session.queryExecutedAndOwnedSet());
  }

  static Future<InnodbReading> readInBackground(ServerFacts server, int lockTimeoutSeconds) {
    FutureTask<InnodbReading> task =
        new FutureTask<>(() -> {
          String uuid = server.query(session -> session.queryValue("SELECT @@server_uuid"));
          Semaphore semaphore = SEMAPHORES.computeIfAbsent(uuid, _ -> new Semaphore(1));
          semaphore.acquire();
          try {
            return server.query(session -> read(server, session, lockTimeoutSeconds));
          } finally {
            semaphore.release();
          }
        });
    Thread.ofPlatform().daemon().name("innodb-reader").start(task);
    return task;
  }

  private static Outcome classifyFailure(ServerFacts server, SQLException failure)
      throws SQLException {
    if (failure.getCause() instanceof SocketTimeoutException) {
      // This fails if the server is silent, and not only this query slow.
      var _ = server.queryRows("SELECT 1");
      return Outcome.TIMED_OUT;
    }
    return switch (failure.getErrorCode()) {
      case LOCK_WAIT_TIMEOUT_ERROR -> Outcome.LOCKED;
      case MISSING_PRIVILEGE_ERROR -> Outcome.MISSING_PRIVILEGE;
      default -> throw failure;
    };
  }
}
