package io.schemalog.cli.reconfigure;

import static io.schemalog.cli.reconfigure.ChangeContext.createFailure;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import io.schemalog.protocol.rpc.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the use of an epoch's rules on all routers, also on those that are paused or cut off. It
 * holds a lock on the MySQL servers, since a router without a leader in reach extends its lease
 * while that lock is free. See journal/stored-configuration.md.
 */
final class RuleFence implements AutoCloseable {
  /**
   * A router's lease; its executor's, which it can renew until then; and a paused executor's
   * connection.
   */
  private static final Duration WAIT =
      ConfigRevision.LEASE_DURATION.plus(CommitLease.DURATION).plus(CommitLease.MYSQL_IDLE_TIMEOUT);

  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);

  private static final String WRITER_QUERY =
      "SELECT trx_mysql_thread_id, trx_id FROM information_schema.innodb_trx WHERE trx_mysql_thread_id > 0 AND (trx_rows_modified > 0 OR trx_state = 'LOCK WAIT')";

  private final ChangeContext context;
  private final String lockName;
  private final Map<Address, MysqlSession> sessions = new ConcurrentHashMap<>();

  RuleFence(ChangeContext context) {
    this.context = context;
    this.lockName = context.getConfig().getChangeLockName();
  }

  /** Locks every primary, and the replicas that are up, since a failover may promote one. */
  void lockServers() {
    List<Address> servers =
        ChangeContext.mapShards(0, context.getConfig().getJoinedShardCount(), context::fetchStatus)
            .stream()
            .flatMap(status -> status.servers().stream())
            .filter(server -> !server.role().equals("down"))
            .map(server -> Address.parse(server.address()))
            .distinct()
            .toList();
    Futures.forEachConcurrently(servers, ChangeContext.MAX_CONCURRENT_SHARDS, this::lockServer);
    requireLockedPrimaries();
  }

  private void lockServer(Address server) {
    try {
      MysqlSession session = context.openSession(server, SERVER_TIMEOUT);
      sessions.put(server, session);
      // The lock must not outlive a command whose machine is lost.
      session.execute("SET wait_timeout = 300");
      if (!session.queryValue("SELECT GET_LOCK(?, 0)", lockName).equals("1")) {
        throw createFailure(
            "another command is changing the placement: it holds the lock '%s' on %s"
                .formatted(lockName, server));
      }
    } catch (SQLException e) {
      throw createFailure("cannot lock " + server + ": " + e.getMessage());
    }
  }

  /**
   * Called once every shard has the new epoch. On return, no statement of an earlier one can
   * commit.
   */
  void awaitEarlierEpochs() {
    System.err.println(
        "Waiting " + WAIT.toSeconds() + " s, until no router can use the previous rules.");
    Futures.sleep(WAIT);
    Futures.forEachConcurrently(
        List.copyOf(sessions.keySet()), ChangeContext.MAX_CONCURRENT_SHARDS, this::requireLock);
    Futures.forEachConcurrently(
        requireLockedPrimaries(), ChangeContext.MAX_CONCURRENT_SHARDS, this::awaitWriters);
  }

  private void requireLock(Address server) {
    if (!queryServer(server, "SELECT IS_USED_LOCK('" + lockName + "') = CONNECTION_ID()")
        .equals(List.of(List.of("1")))) {
      throw createFailure("the lock on " + server + " was lost");
    }
  }

  private List<Address> requireLockedPrimaries() {
    List<Address> primaries =
        ChangeContext.mapShards(0, context.getConfig().getJoinedShardCount(), context::findPrimary)
            .stream()
            .distinct()
            .toList();
    for (Address primary : primaries) {
      if (!sessions.containsKey(primary)) {
        throw createFailure(primary + " has become a primary during the change");
      }
    }
    return primaries;
  }

  /** A commit that MySQL has received can still wait, as for a semi-synchronous replica. */
  private void awaitWriters(Address primary) {
    Set<List<String>> writers = Set.copyOf(queryServer(primary, WRITER_QUERY));
    context.waitUntilNoProblem(
        ChangeContext.STEP_TIMEOUT,
        () ->
            queryServer(primary, WRITER_QUERY).stream()
                .filter(writers::contains)
                .map(row ->
                    "connection %s of %s has an open transaction that has written rows"
                        .formatted(row.getFirst(), primary))
                .findFirst()
                .orElse(null));
  }

  private List<List<String>> queryServer(Address server, String sql) {
    try {
      return requireNonNull(sessions.get(server)).queryRows(sql);
    } catch (SQLException e) {
      throw createFailure("cannot query " + server + ": " + e.getMessage());
    }
  }

  @Override
  public void close() {
    sessions.values().forEach(MysqlSession::abort);
  }
}
