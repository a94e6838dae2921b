package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One executor's connections to one MySQL server, for all accounts. Owned by the event loop. */
public final class ServerPool {
  static final int MAX_CONNECTION_COUNT = 128;

  /** A table whose statements wait for a metadata lock leaves the other connections free. */
  static final int MAX_STATEMENTS_PER_TABLE = 16;

  /** A table gets only this share of the free connections, so many blocked tables leave some. */
  private static final int TABLE_SHARE_DIVISOR = 6;

  /** Logins cost more than statements, so a burst shares the connections that exist. */
  private static final int MAX_OPENING_COUNT = 4;

  /** Three executors use a server, and other clients get the last quarter. */
  private static final int STATEMENT_SHARE_DIVISOR = 4;

  private static final Duration FULL_SERVER_DELAY = Duration.ofSeconds(1);

  private static final Duration HEARTBEAT_INTERVAL = CommitLease.MYSQL_IDLE_TIMEOUT.dividedBy(5);

  /** A statement that needs a connection. It gets one call of either method. */
  public interface Borrower {
    void onConnection(PooledConnection connection);

    void onFailure(Exception failure);
  }

  private record Waiter(
      ConnectionSettings settings, List<String> tables, long deadlineNanos, Borrower borrower) {}

  final SideEffectInspector sideEffects;
  private final Address address;
  private final String database;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Duration timeout;
  private final Set<PooledConnection> connections = new HashSet<>();

  /** The most recently used last. */
  private final List<PooledConnection> idleConnections = new ArrayList<>();

  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<String, Integer> statementCountsByTable = new HashMap<>();
  private int openingCount;
  private int statementCount;
  private int maxStatementCount = Integer.MAX_VALUE;
  private long nextOpeningNanos;
  private long heartbeatNanos;
  private boolean isDispatchScheduled;
  private boolean isClosed;

  /** A borrower that has waited for {@code timeout} gets error 9004. */
  public ServerPool(
      Address address,
      MysqlSources sources,
      EventLoop loop,
      MysqlDialer dialer,
      Duration timeout,
      Function<String, @Nullable TableDefinition> history) {
    this.address = address;
    this.database = sources.database();
    this.sideEffects = new SideEffectInspector(address, sources, loop, dialer, history);
    this.loop = loop;
    this.dialer = dialer;
    this.timeout = timeout;
    this.nextOpeningNanos = loop.nanoTime();
    this.heartbeatNanos = nextOpeningNanos;
  }

  /**
   * Lends {@code borrower} a connection for a statement on {@code tables}, possibly at once. That
   * statement counts against each table's limit until {@link #finishStatement}.
   */
  public void borrow(ConnectionSettings settings, List<String> tables, Borrower borrower) {
    Waiter waiter = new Waiter(settings, tables, loop.nanoTime() + timeout.toNanos(), borrower);
    PooledConnection connection = isDispatchScheduled ? null : takeIdleConnection(waiter);
    if (connection == null) {
      waiters.add(waiter);
      scheduleDispatch();
    } else {
      borrower.onConnection(connection);
    }
  }

  /** Returns whether {@code borrower} was waiting, in which case it gets no call. */
  public boolean cancelBorrowing(Borrower borrower) {
    return waiters.removeIf(waiter -> waiter.borrower.equals(borrower));
  }

  public void finishStatement(List<String> tables) {
    for (String table : tables) {
      statementCountsByTable.compute(
          table, (_, count) -> count == null || count == 1 ? null : count - 1);
    }
    scheduleDispatch();
  }

  /** Sends heartbeats, and ends the waits that are overdue. Called periodically. */
  public void refresh() {
    long now = loop.nanoTime();
    if (now - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos()) {
      heartbeatNanos = now;
      connections.forEach(connection -> connection.getChannel().sendHeartbeat());
    }
    List<Waiter> expired =
        waiters.stream().filter(waiter -> now - waiter.deadlineNanos > 0).toList();
    for (Waiter waiter : expired) {
      failWaiter(
          waiter,
          new SqlException(
              SqlError.OVERLOADED,
              hasFullTable(waiter)
                  ? "Other statements on %s were running or waiting for a lock on %s for %s; retry"
                      .formatted(waiter.tables, address, timeout)
                  : "All %d connections to %s were busy for %s; retry"
                      .formatted(connections.size(), address, timeout)));
    }
    scheduleDispatch();
  }

  /** Closes all connections, and fails their statements and the waiting ones with {@code cause}. */
  public void disconnect(IOException cause) {
    sideEffects.disconnect(cause);
    connections.forEach(connection -> connection.getChannel().close(cause));
    List.copyOf(waiters).forEach(waiter -> failWaiter(waiter, cause));
  }

  public void close() {
    isClosed = true;
    disconnect(new IOException(address + " is no longer used"));
  }

  void release(PooledConnection connection) {
    if (connection.isReusable()) {
      connection.trimStatements();
      connection.getChannel().flush();
      idleConnections.add(connection);
      scheduleDispatch();
    } else {
      connection.getChannel().quit();
    }
  }

  void addStatementCount(int difference) {
    statementCount += difference;
  }

  boolean hasTooManyStatements() {
    return statementCount >= maxStatementCount;
  }

  /** If no other connection can be opened, closing the victim at least frees the executor. */
  void killQuery(PooledConnection victim, Runnable onDone) {
    MysqlChannel target = victim.getChannel();
    Consumer<IOException> abandon =
        failure -> {
          target.close(failure);
          onDone.run();
        };
    connect(
        victim.getSettings(),
        channel -> {
          // After a restart or a change of address, the id is that of another client.
          channel.sendQuery(
              "SELECT @@server_uuid AS uuid",
              reply -> {
                boolean isSameServer =
                    reply.findFailure() == null
                        && victim.getServerUuid().equals(reply.decodeRows().getFirst().get("uuid"));
                channel.sendQuery(
                    isSameServer && target.isOpen()
                        ? "KILL QUERY " + target.getConnectionId()
                        : "DO 0",
                    killed -> {
                      channel.quit();
                      if (isSameServer && killed.findFailure() == null) {
                        onDone.run();
                      } else {
                        abandon.accept(new IOException("KILL QUERY failed on " + address));
                      }
                    });
                channel.flush();
              });
          channel.flush();
        },
        abandon);
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled && !waiters.isEmpty()) {
      isDispatchScheduled = true;
      loop.execute(this::dispatchWaiters);
    }
  }

  private void dispatchWaiters() {
    List<Runnable> grants = new ArrayList<>();
    int unservedCount = 0;
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      PooledConnection connection = takeIdleConnection(waiter);
      if (connection != null) {
        iterator.remove();
        grants.add(() -> waiter.borrower.onConnection(connection));
      } else if (!hasFullTable(waiter)) {
        if (++unservedCount > openingCount
            && !tryOpenConnection(waiter.settings)
            && idleConnections.isEmpty()) {
          break;
        }
      }
    }
    isDispatchScheduled = false;
    grants.forEach(Runnable::run);
  }

  private boolean hasFullTable(Waiter waiter) {
    int freeCount = MAX_CONNECTION_COUNT - connections.size() + idleConnections.size();
    int limit = Math.clamp(freeCount / TABLE_SHARE_DIVISOR, 1, MAX_STATEMENTS_PER_TABLE);
    for (String table : waiter.tables) {
      if (statementCountsByTable.getOrDefault(table, 0) >= limit) {
        return true;
      }
    }
    return false;
  }

  /** Prefers a connection that has pinned the first table, and then the most recently used. */
  private @Nullable PooledConnection takeIdleConnection(Waiter waiter) {
    if (hasFullTable(waiter)) {
      return null;
    }
    int bestIndex = -1;
    for (int index = idleConnections.size() - 1; index >= 0; index--) {
      PooledConnection connection = idleConnections.get(index);
      if (connection.isReusable() && connection.getSettings().equals(waiter.settings)) {
        boolean isPinned =
            waiter.tables.isEmpty() || connection.hasPinned(waiter.tables.getFirst());
        bestIndex = isPinned || bestIndex < 0 ? index : bestIndex;
        if (isPinned) {
          break;
        }
      }
    }
    if (bestIndex < 0) {
      return null;
    }
    waiter.tables.forEach(table -> statementCountsByTable.merge(table, 1, Integer::sum));
    return idleConnections.remove(bestIndex);
  }

  private boolean tryOpenConnection(ConnectionSettings settings) {
    if (openingCount == MAX_OPENING_COUNT) {
      return false;
    }
    if (connections.size() + openingCount >= MAX_CONNECTION_COUNT
        || loop.nanoTime() - nextOpeningNanos < 0) {
      if (idleConnections.isEmpty()) {
        return false;
      }
      // It has other settings.
      PooledConnection replaced = idleConnections.removeFirst();
      connections.remove(replaced);
      replaced.getChannel().quit();
    }
    openingCount++;
    connect(
        settings, channel -> setUp(channel, settings), failure -> failOpening(settings, failure));
    return true;
  }

  private void connect(
      ConnectionSettings settings, Consumer<MysqlChannel> onOpen, Consumer<IOException> onFailure) {
    int capabilities =
        Capability.SESSION_TRACK
            | Capability.MULTI_RESULTS
            | Capability.PS_MULTI_RESULTS
            | (settings.countsFoundRows() ? Capability.FOUND_ROWS : 0);
    dialer.connect(
        address,
        settings.account(),
        access ->
            new ClientLogin.Options(
                access.user(),
                access.password(),
                database,
                capabilities,
                Map.of("program_name", "schemalog")),
        onOpen,
        onFailure);
  }

  private void setUp(MysqlChannel channel, ConnectionSettings settings) {
    List<Exception> failures = new ArrayList<>();
    Consumer<Exception> abandon =
        failure -> {
          channel.quit();
          failOpening(settings, failures.isEmpty() ? failure : failures.getFirst());
        };
    SessionSetup.sendInitialSettings(channel, failures::add);
    SessionSetup.applySettings(
        channel,
        settings.assignments(),
        settings.syntaxModes(),
        facts -> {
          if (failures.isEmpty() && !isClosed) {
            addConnection(new PooledConnection(this, channel, settings, facts));
          } else {
            abandon.accept(new IOException(address + " is no longer used"));
          }
        },
        abandon);
  }

  private void addConnection(PooledConnection connection) {
    openingCount--;
    maxStatementCount = connection.getMaxStatementCount() / STATEMENT_SHARE_DIVISOR;
    connections.add(connection);
    connection
        .getChannel()
        .setCloseListener(() -> {
          connections.remove(connection);
          idleConnections.remove(connection);
          connection.clearStatements();
          scheduleDispatch();
        });
    release(connection);
  }

  /** While the server is full, the waiters share the open connections. */
  private void failOpening(ConnectionSettings settings, Exception failure) {
    openingCount--;
    if (failure instanceof MysqlException error
        && error.getNumber() == MysqlException.TOO_MANY_CONNECTIONS) {
      nextOpeningNanos = loop.nanoTime() + FULL_SERVER_DELAY.toNanos();
    } else {
      waiters.stream()
          .filter(waiter -> waiter.settings.equals(settings))
          .toList()
          .forEach(waiter -> failWaiter(waiter, failure));
    }
    scheduleDispatch();
  }

  private void failWaiter(Waiter waiter, Exception failure) {
    if (waiters.remove(waiter)) {
      waiter.borrower.onFailure(failure);
    }
  }
}
