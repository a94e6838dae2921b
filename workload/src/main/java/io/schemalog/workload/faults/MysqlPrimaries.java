package io.schemalog.workload.faults;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** A run's access to MySQL's primaries past the routers, whoever moves them. Thread-safe. */
final class MysqlPrimaries {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Statements on one connection. */
  interface SessionTask<T> {
    T run(MysqlSession session) throws SQLException;
  }

  private final ClusterDirectory cluster;
  private final ControlClient control;
  private final List<Lock> changeLocks;

  MysqlPrimaries(ClusterDirectory cluster, ControlClient control) {
    this.cluster = cluster;
    this.control = control;
    this.changeLocks =
        Stream.<Lock>generate(() -> new ReentrantLock(true))
            .limit(cluster.config().shardCount())
            .toList();
  }

  /** Keeps direct DDL away from a shard while MySQL's acknowledgement would not make it durable. */
  Lock getChangeLock(int shard) {
    return changeLocks.get(shard);
  }

  /** Repeats {@code task} on the shard's writable server until it succeeds. */
  <T> T runOnPrimary(int shard, SessionTask<T> task) {
    Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
    while (true) {
      try (MysqlSession session = openPrimary(shard)) {
        return task.run(session);
      } catch (SQLException exception) {
        if (deadline.hasPassed()) {
          throw new IllegalStateException(
              "MySQL's shard " + shard + " keeps failing: " + exception, exception);
        }
        Futures.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Waits until the shard's log has all that its primary has executed by now. */
  void waitUntilSaved(int shard) {
    GtidSet executed;
    getChangeLock(shard).lock();
    try {
      executed = runOnPrimary(shard, MysqlSession::queryExecutedSet);
    } finally {
      getChangeLock(shard).unlock();
    }
    Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
    for (Object state = "not read"; ; Futures.sleep(POLL_INTERVAL)) {
      if (deadline.hasPassed()) {
        throw new IllegalStateException(
            "shard " + shard + " has not saved " + executed + "; its status is " + state);
      }
      try {
        SourceStatus status =
            control
                .callLeader(
                    shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
                .status();
        if (status.state() == SourceStatus.State.FOLLOWING
            && GtidSet.parse(status.savedGtids()).containsAll(executed)) {
          return;
        }
        state = status;
      } catch (SqlException | UncheckedIOException exception) {
        state = exception;
      }
    }
  }

  /**
   * Lists the DDL of the primary's binary log as MySQL prints it, so that no code of ours decodes
   * it.
   */
  SequencedMap<String, String> readLoggedStatements(int shard, GtidSet skipped) {
    return runOnPrimary(
        shard,
        session -> {
          SequencedMap<String, String> statementsByGtid = new LinkedHashMap<>();
          String gtid = "";
          for (List<String> file : session.queryRows("SHOW BINARY LOGS")) {
            for (List<String> event :
                session.queryRows("SHOW BINLOG EVENTS IN ?", file.getFirst())) {
              String text = event.get(5);
              if (event.get(2).equals("Gtid")) {
                gtid = text.substring(text.indexOf('\'') + 1, text.lastIndexOf('\''));
              } else if (event.get(2).equals("Query")
                  && !text.equals("BEGIN")
                  && !skipped.containsAll(GtidSet.parse(gtid))) {
                statementsByGtid.put(gtid, text);
              }
            }
          }
          return statementsByGtid;
        });
  }

  private MysqlSession openPrimary(int shard) throws SQLException {
    MysqlShard servers = new MysqlShard(cluster, shard);
    SQLException failure = new SQLException("no server is writable");
    for (int server = 0; server < servers.countServers(); server++) {
      try (MysqlSession probe = new MysqlSession(servers.getConnector(server, PROBE_TIMEOUT))) {
        if (probe.queryValue("SELECT @@read_only").equals("0")) {
          MysqlConnector connector = servers.getConnector(server, STATEMENT_TIMEOUT);
          return new MysqlSession(() -> {
            Connection connection = connector.connect();
            connection.setCatalog(servers.getDatabase());
            return connection;
          });
        }
      } catch (SQLException exception) {
        failure = exception;
      }
    }
    throw failure;
  }
}
