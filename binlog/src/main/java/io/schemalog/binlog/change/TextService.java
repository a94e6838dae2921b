package io.schemalog.binlog.change;

import io.schemalog.binlog.copy.CopyTool;
import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.TextRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Answers the requests for MySQL's own definitions during one term, and drops the {@link
 * ScratchDatabase} wherever a failure has left it. Thread-safe.
 */
final class TextService {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  /** Creating an empty table takes long only if it has thousands of partitions. */
  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(10);

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final CopyTool copyTool;

  /** A trial can outlast its request, whose repetition then joins it. */
  private final Map<TextRequest, CompletableFuture<ControlResponse>> trials =
      new ConcurrentHashMap<>();

  /** An earlier leader may have failed during a trial. */
  private final Semaphore cleanupRequests = new Semaphore(1);

  TextService(MysqlShard shard, TopologyMonitor monitor, CopyTool copyTool) {
    this.copyTool = copyTool;
    this.shard = shard;
    this.monitor = monitor;
  }

  CompletableFuture<ControlResponse> handleRequest(TextRequest request) {
    if (!(request instanceof ControlRequest.Trial)) {
      return startRequest(request);
    }
    CompletableFuture<ControlResponse> trial = trials.computeIfAbsent(request, this::startRequest);
    return trial.whenComplete((_, _) -> trials.remove(request, trial));
  }

  /** Runs until it is interrupted. A former primary keeps the database while it is read-only. */
  void dropAbandonedDatabases() {
    try {
      while (true) {
        cleanupRequests.acquire();
        cleanupRequests.drainPermits();
        for (int server : monitor.listServers()) {
          try (MysqlSession session = openSession(server)) {
            new ScratchDatabase(session, shard.getDatabase()).dropAbandoned();
          } catch (SQLException _) {
            cleanupRequests.release();
          }
        }
        Thread.sleep(CLEANUP_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  private CompletableFuture<ControlResponse> startRequest(TextRequest request) {
    return CompletableFuture.supplyAsync(() -> createResponse(request), Thread::startVirtualThread)
        .exceptionally(failure -> createFailure(SqlError.ROLLOUT_STOPPED, failure.toString()));
  }

  private ControlResponse createResponse(TextRequest request) {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (true) {
      try {
        return new ControlResponse.TableTexts(queryTexts(request));
      } catch (SqlException refusal) {
        return new ControlResponse.Failed(refusal);
      } catch (SQLException failure) {
        if (request instanceof ControlRequest.Trial) {
          cleanupRequests.release();
        }
        if (deadline.hasPassed()) {
          return createFailure(
              SqlError.NO_PRIMARY,
              failure.getErrorCode() == BatchRun.LOCK_WAIT_TIMEOUT_ERROR
                  ? "other DDL or a backup holds a metadata lock"
                  : TopologyMonitor.describeFailure(failure));
        }
        Futures.sleep(RETRY_DELAY);
      }
    }
  }

  private Map<String, String> queryTexts(TextRequest request) throws SQLException {
    if (request instanceof ControlRequest.Trial trial) {
      try (PrimarySession primary = new PrimarySession(shard, monitor)) {
        primary.extendTimeout(STATEMENT_TIMEOUT);
        return switch (trial) {
          case ControlRequest.TryStatements statements ->
              new ScratchDatabase(primary.getSession(), shard.getDatabase())
                  .tryStatements(statements);
          case ControlRequest.PlanCopies plan ->
              new CopyCheck(primary.getSession(), shard.getDatabase(), copyTool)
                  .planCopies(plan.statements());
        };
      }
    }
    int source = monitor.getSource();
    if (source == Topology.NO_SERVER) {
      throw new SQLTransientException("the shard's leader has not found it yet");
    }
    try (MysqlSession session = openSession(source)) {
      if (request instanceof ControlRequest.FindLargeTables find) {
        return new CopyCheck(session, shard.getDatabase(), copyTool).findLargeTables(find.tables());
      }
      ShownTexts texts = new ShownTexts(session, shard.getDatabase());
      return request instanceof ControlRequest.HashTableTexts(String afterName)
          ? texts.hashTexts(afterName)
          : texts.readTexts(((ControlRequest.ReadTableTexts) request).tables());
    }
  }

  private MysqlSession openSession(int server) throws SQLException {
    MysqlSession session =
        new MysqlSession(shard.getConnector(server, PrimarySession.SERVER_TIMEOUT));
    try {
      session.execute(
          "SET show_create_table_verbosity = OFF, lock_wait_timeout = 1, wait_timeout = 5");
      return session;
    } catch (SQLException failure) {
      session.close();
      throw failure;
    }
  }

  private static ControlResponse createFailure(SqlError error, String reason) {
    return new ControlResponse.Failed(
        new SqlException(error, "cannot read the definitions on the MySQL primary: " + reason));
  }
}
