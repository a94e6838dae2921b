package io.schemalog.binlog.change;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.ddl.render.SqlText;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to the shard's MySQL primary, which executes at most one statement of a rollout. An
 * {@link SQLTransientException} means that there is no such primary now. Confined to one thread.
 */
final class PrimarySession implements AutoCloseable {
  static final Duration SERVER_TIMEOUT = Duration.ofSeconds(5);

  /**
   * MySQL's defaults, for which Schemalog writes its own statements. {@code wait_timeout} releases
   * the locks of a leader that is paused or cut off.
   */
  private static final String SETTINGS =
      """
      SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci, SESSION sql_mode =
        'ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION',
        explicit_defaults_for_timestamp = ON, foreign_key_checks = ON, old_alter_table = OFF,
        show_create_table_verbosity = OFF, lock_wait_timeout = 1, wait_timeout = 5\
      """;

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final int server;
  private final @Nullable String account;
  private final MysqlSession session;
  private final String uuid;

  PrimarySession(MysqlShard shard, TopologyMonitor monitor) throws SQLException {
    this.account = null;
    this.shard = shard;
    this.monitor = monitor;
    server = monitor.getSource();
    // A former primary that restarts writable has no replicas.
    if (!monitor.getTopology().hasReplicas(server)) {
      throw new SQLTransientException("no MySQL primary has a connected replica");
    }
    session = new MysqlSession(shard.getConnector(server, SERVER_TIMEOUT));
    try {
      ServerState state = ServerState.query(session);
      String refusal =
          state.isWritable() ? monitor.getTopology().findWritableSource(state) : "it is read-only";
      if (refusal != null) {
        throw new SQLTransientException(getAddress() + " takes no DDL: " + refusal);
      }
      uuid = state.uuid();
      session.execute(SETTINGS);
    } catch (SQLException failure) {
      session.close();
      throw failure;
    }
  }

  /** Connects to the server of {@code primary} as an application's {@code account}. */
  PrimarySession(PrimarySession primary, String account) throws SQLException {
    this.shard = primary.shard;
    this.monitor = primary.monitor;
    this.server = primary.server;
    this.uuid = primary.uuid;
    this.account = account;
    session = new MysqlSession(getConnector());
    try {
      session.execute(SETTINGS);
      // The server has kept that connection, so it is still the one that was checked.
      primary.session.execute("DO 0");
    } catch (SQLException failure) {
      session.close();
      throw failure;
    }
  }

  MysqlSession getSession() {
    return session;
  }

  Address getAddress() {
    return shard.getAddress(server);
  }

  String getUuid() {
    return uuid;
  }

  void useDatabase() throws SQLException {
    session.execute("USE " + SqlText.quoteIdentifier(shard.getDatabase()));
  }

  /** Waits until the shard's log has all that the primary has executed before this call. */
  void waitUntilSaved(Supplier<AppliedSource> applied) throws SQLException, InterruptedException {
    waitUntilSaved(applied, null);
  }

  /**
   * Like {@link #waitUntilSaved}, but returns false after {@code timeout} or on a stopped shard.
   */
  boolean tryWaitUntilSaved(Supplier<AppliedSource> applied, Duration timeout)
      throws SQLException, InterruptedException {
    try {
      waitUntilSaved(applied, Deadline.after(timeout));
      return true;
    } catch (SQLTransientException failure) {
      if (monitor.getSource() != server) {
        throw failure;
      }
      return false;
    }
  }

  /** Allows for statements that take {@code duration}. */
  void extendTimeout(Duration duration) throws SQLException {
    session
        .getConnection()
        .setNetworkTimeout(Runnable::run, (int) SERVER_TIMEOUT.plus(duration).toMillis());
  }

  MysqlConnector getConnector() {
    return shard.getConnector(server, account, SERVER_TIMEOUT);
  }

  TableInspector createInspector() throws SQLException {
    return new TableInspector(session, getConnector(), shard.getDatabase());
  }

  /**
   * Blocks the DDL of other sessions, but no query, and waits until the shard's log has all earlier
   * DDL. The lock is held for about as long as the replicas lag, and then until this session ends.
   */
  void lockDefinitions(Supplier<AppliedSource> applied) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    waitUntilSaved(applied);
    Duration timeout = SERVER_TIMEOUT.plusNanos(2 * (System.nanoTime() - startNanos));
    // Two shards that both hold that lock would block each other's statements.
    if (shard.sharesServers()
        && !session.queryValue("SELECT GET_LOCK('schemalog.definitions', 1)").equals("1")) {
      throw new SQLTransientException("another shard of " + getAddress() + " is being changed");
    }
    session.execute("LOCK INSTANCE FOR BACKUP");
    waitUntilSaved(applied, Deadline.after(timeout));
  }

  private void waitUntilSaved(Supplier<AppliedSource> applied, @Nullable Deadline deadline)
      throws SQLException, InterruptedException {
    GtidSet executed = session.queryExecutedSet();
    while (true) {
      AppliedSource source = applied.get();
      if (source.stopReason() != null) {
        throw new SQLTransientException("the shard is stopped: " + source.stopReason());
      } else if (monitor.getSource() != server) {
        throw new SQLTransientException(getAddress() + " is no longer the primary");
      } else if (source.state() != null && source.getSavedSet().containsAll(executed)) {
        return;
      } else if (deadline != null && deadline.hasPassed()) {
        throw new SQLTransientException("the replicas of " + getAddress() + " lag");
      }
      Thread.sleep(10);
      // Keeps the connection within its wait_timeout.
      session.execute("DO 0");
    }
  }

  /** Throws if another server has become the primary. */
  void requireCurrent() throws SQLException {
    if (isReplaced()) {
      throw new SQLTransientException(getAddress() + " is no longer the primary");
    }
  }

  /** Returns whether the connection of {@code attempt} still exists on this server. */
  boolean isRunning(StatementAttempt attempt) throws SQLException {
    requireCurrent();
    return attempt.serverUuid().equals(uuid) && AttemptWatchdog.findState(session, attempt) != null;
  }

  /**
   * Ends {@code attempt} on a former primary that answers, where it would delay {@code read_only}
   * and commit a transaction that the other servers lack.
   */
  void killOnFormerPrimary(StatementAttempt attempt) {
    Topology topology = monitor.getTopology();
    for (int other = 0; other < topology.servers().size(); other++) {
      ServerState state = topology.findState(other);
      if (other != server && state != null && state.uuid().equals(attempt.serverUuid())) {
        try (MysqlSession former = new MysqlSession(shard.getConnector(other, SERVER_TIMEOUT))) {
          if (AttemptWatchdog.findState(former, attempt) != null) {
            new FormerPrimaryGuard(shard, monitor, other)
                .killConnection(former, Long.toString(attempt.connectionId()));
          }
        } catch (SQLException _) {
          // A failover must not depend on the former primary.
        }
      }
    }
  }

  /** Makes this connection's next statement recognizable, in MySQL and in its binary log. */
  StatementAttempt createAttempt(String rolloutId, SchemaChange change) throws SQLException {
    List<String> row = session.queryRows("SELECT CONNECTION_ID(), UNIX_TIMESTAMP()").getFirst();
    StatementAttempt attempt =
        new StatementAttempt(
            rolloutId,
            change.changeId(),
            uuid,
            Long.parseLong(row.get(0)),
            Long.parseLong(row.get(1)));
    session.execute("SET timestamp = " + attempt.epochSecond());
    session.execute(
        "DO GET_LOCK('%s', 0), GET_LOCK('%s', 0)"
            .formatted(
                AttemptWatchdog.getLockName(attempt),
                FormerPrimaryGuard.LOCK_PREFIX + attempt.connectionId()));
    return attempt;
  }

  /** The caller closes the result. */
  FailoverKill prepareFailoverKill(StatementAttempt attempt) throws SQLException {
    return new FailoverKill(getConnector(), attempt, this::isReplaced);
  }

  /** Replaces this connection's timeout with a watchdog, which the caller closes. */
  AttemptWatchdog watchAttempt(StatementAttempt attempt, AttemptWatchdog.Limits limits)
      throws SQLException {
    session.getConnection().setNetworkTimeout(Runnable::run, 0);
    return new AttemptWatchdog(getConnector(), session, attempt, limits, this::isReplaced);
  }

  /** Thread-safe. */
  private boolean isReplaced() {
    int source = monitor.getSource();
    return source != server && monitor.getTopology().hasReplicas(source);
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }
}
