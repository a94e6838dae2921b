package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.StatementQueue.Ticket;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.sql.ddl.render.SqlText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one MySQL server, for all accounts and shards. Statements that
 * wait for metadata locks cannot keep it full; see journal/blocked-tables.md. Owned by the event
 * loop.
 */
public final class ServerPool {
  static final int MAX_CONNECTION_COUNT = 128;

  /** A table whose statements wait for a metadata lock leaves the other connections free. */
  static final int MAX_STATEMENTS_PER_TABLE = 16;

  /** A table gets only this share of the free connections, so many blocked tables leave some. */
  private static final int TABLE_SHARE_DIVISOR = 6;

  /** Logins cost more than statements, so a burst shares the connections that exist. */
  private static final int MAX_OPENING_COUNT = 4;

  private static final Duration FULL_SERVER_DELAY = Duration.ofSeconds(1);

  private static final Duration HEARTBEAT_INTERVAL = CommitLease.MYSQL_IDLE_TIMEOUT.dividedBy(5);

  /** A statement that has run for this long is looked at when connections are scarce. */
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(50);

  /** Blocked tables take turns at their share of the connections, each turn costing logins. */
  private static final Duration ROTATION_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(1);
  private static final int MIN_CONNECTION_COUNT = 4;

  /**
   * Among how many executors the limits of a MySQL server are divided. Other clients keep an eighth
   * of its connections, and a quarter of its prepared statements.
   *
   * @param heapBytes for what the pool keeps of its prepared statements
   */
  public record Share(
      int connectionDivisor,
      int statementDivisor,
      long heapBytes,
      ReservationBudget reservations) {}

  /** A statement that needs a connection. It gets one call of the first two methods. */
  public interface Borrower {
    void onConnection(PooledConnection connection);

    void onFailure(Exception failure);

    /**
     * Returns whether the statement, which waits for a lock, will borrow again if its connection is
     * closed now.
     */
    default boolean tryPreempt() {
      return false;
    }
  }

  final SideEffectInspector sideEffects;
  final ProgramInspector programs;
  final SystemTables systemTables = new SystemTables();
  final StatementBudget statements = new StatementBudget(this::listIdleCaches);
  private final AccountMonitor accounts;
  private final Address address;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Duration timeout;
  private final Share share;
  private final Set<PooledConnection> connections = new HashSet<>();

  /** The most recently used last. */
  private final List<PooledConnection> idleConnections = new ArrayList<>();

  /** Those that {@link PinWarmer} has taken, which needs none of their prepared statements. */
  private final List<PooledConnection> spareConnections = new ArrayList<>();

  private final ThreadKiller killer = new ThreadKiller(this);
  private final Map<StatementQueue.Key, StatementQueue> queues = new HashMap<>();

  /** The queues with waiters, in the order of their turns. */
  private final SequencedSet<StatementQueue> waitingQueues = new LinkedHashSet<>();

  private final SequencedSet<StatementQueue> blockedWaitingQueues = new LinkedHashSet<>();

  /** The running statements of blocked queues. */
  private int blockedCount;

  private boolean isInspecting;
  private long rotationNanos;
  private int openingCount;
  private final Set<PooledConnection> reservedConnections = new HashSet<>();
  private final AtomicInteger nodeReservationCount;
  private int maxConnectionCount = MAX_CONNECTION_COUNT;
  private long nextOpeningNanos;
  private boolean isDispatchScheduled;
  private boolean isClosed;

  /** A borrower that has waited for {@code timeout} gets error 9004. */
  public ServerPool(
      Address address,
      MysqlSources sources,
      EventLoop loop,
      MysqlDialer dialer,
      Duration timeout,
      Share share) {
    this.address = address;
    this.sideEffects = new SideEffectInspector(address, sources, loop, dialer);
    this.programs = new ProgramInspector(sideEffects, sources.user());
    this.accounts = new AccountMonitor(loop.nanoTime(), this::replaceConnections);
    this.loop = loop;
    this.dialer = dialer;
    this.timeout = timeout;
    this.share = share;
    this.nodeReservationCount = share.reservations.getCount(address);
    this.nextOpeningNanos = loop.nanoTime();
    this.rotationNanos = nextOpeningNanos;
  }

  /**
   * Lends {@code borrower} a connection for a statement on {@code tables}, possibly at once. That
   * statement counts against their limit until {@link PooledConnection#finishStatement}.
   *
   * @param startNanos when the statement has arrived
   */
  public void borrow(
      ShardDatabase database,
      ConnectionSettings settings,
      List<String> tables,
      StatementPayload statement,
      long startNanos,
      Borrower borrower) {
    StatementQueue queue =
        queues.computeIfAbsent(
            StatementQueue.createKey(database, settings, tables, statement), StatementQueue::new);
    Ticket ticket = new Ticket(queue, startNanos, borrower);
    PooledConnection connection =
        isDispatchScheduled || !queue.waiters.isEmpty() || !mayRun(queue)
            ? null
            : takeIdleConnection(queue);
    if (connection == null) {
      queue.waiters.add(ticket);
      updateQueue(queue);
      scheduleDispatch();
    } else {
      startStatement(connection, ticket);
      lendConnection(connection, ticket);
    }
  }

  /** No statement is pipelined behind USE, whose failure would leave it in another shard. */
  private void lendConnection(PooledConnection connection, Ticket ticket) {
    ShardDatabase database = ticket.queue().key.database();
    if (database.equals(connection.getDatabase())) {
      ticket.borrower().onConnection(connection);
      return;
    }
    MysqlChannel channel = connection.getChannel();
    connection.statements.database = database;
    systemTables.loadIfNeeded(channel, database);
    channel.setAlias(database.alias);
    channel.sendQuery(
        "USE " + SqlText.quoteIdentifier(database.name),
        reply -> {
          IOException failure = reply.findFailure();
          if (failure == null) {
            ticket.borrower().onConnection(connection);
          } else {
            channel.quit();
            connection.finishStatement();
            ticket.borrower().onFailure(failure);
          }
        });
    channel.flush();
  }

  /** Closes the connections of {@code database}, whose executor has ended. */
  public void closeDatabase(ShardDatabase database, IOException cause) {
    connections.stream()
        .filter(connection -> connection.getDatabase().equals(database))
        .forEach(connection -> connection.getChannel().close(cause));
    removeWaiters(ticket -> ticket.queue().key.database().equals(database))
        .forEach(ticket -> ticket.borrower().onFailure(cause));
  }

  /** Returns whether {@code borrower} was waiting, in which case it gets no call. */
  public boolean cancelBorrowing(Borrower borrower) {
    return !removeWaiters(ticket -> ticket.borrower().equals(borrower)).isEmpty();
  }

  /** Sends heartbeats, enforces timeouts, and preempts blocked statements. Called periodically. */
  public void refresh() {
    long now = loop.nanoTime();
    for (PooledConnection connection : connections) {
      connection.getChannel().sendHeartbeatIfSilent(now, HEARTBEAT_INTERVAL);
    }
    if (accounts.refresh(now)) {
      idleConnections.forEach(accounts::pollIfDue);
    }
    while (connections.size() > getCapacity() && !idleConnections.isEmpty()) {
      closeIdleConnection();
    }
    if (idleConnections.size() > MIN_CONNECTION_COUNT
        && now - idleConnections.getFirst().lastUseNanos > MAX_IDLE_TIME.toNanos()) {
      closeIdleConnection();
    }
    for (Ticket ticket : removeWaiters(waiter -> now - waiter.startNanos() > timeout.toNanos())) {
      String reason =
          mayRun(ticket.queue())
              ? "All %d connections to %s were busy".formatted(connections.size(), address)
              : "Other statements on %s were running or waiting for a lock on %s"
                  .formatted(ticket.queue().key.tables(), address);
      ticket
          .borrower()
          .onFailure(new SqlException(SqlError.OVERLOADED, reason + " for " + timeout + "; retry"));
    }
    preemptBlockedStatements(now);
    scheduleDispatch();
  }

  /** Closes all connections, and fails their statements and the waiting ones with {@code cause}. */
  public void disconnect(IOException cause) {
    sideEffects.disconnect(cause);
    connections.forEach(connection -> connection.getChannel().close(cause));
    removeWaiters(_ -> true).forEach(ticket -> ticket.borrower().onFailure(cause));
  }

  /**
   * Fails the waiting statements, and those that have just begun and can run again, so that their
   * routers still have time for another executor.
   */
  public void abandonRecentStatements(IOException cause) {
    removeWaiters(_ -> true).forEach(ticket -> ticket.borrower().onFailure(cause));
    for (PooledConnection connection : List.copyOf(connections)) {
      Ticket ticket = connection.ticket;
      if (ticket != null
          && loop.nanoTime() - ticket.startNanos() < timeout.toNanos() / 2
          && ticket.borrower().tryPreempt()) {
        connection.getChannel().close(cause);
      }
    }
  }

  public void close() {
    isClosed = true;
    disconnect(new IOException(address + " is no longer used"));
  }

  void release(PooledConnection connection) {
    spareConnections.remove(connection);
    if (connection.isReusable()) {
      connection.statements.trimTexts();
      accounts.pollIfDue(connection);
      connection.getChannel().flush();
      idleConnections.add(connection);
      scheduleDispatch();
    } else {
      connection.getChannel().quit();
    }
  }

  void finishStatement(PooledConnection connection, Ticket ticket) {
    StatementQueue queue = ticket.queue();
    boolean isBlocked = queue.isBlocked && !connection.getChannel().isOpen();
    setBlocked(queue, false);
    queue.runningCount--;
    setBlocked(queue, isBlocked);
    if (isBlocked) {
      // A preempted statement borrows again in this task, and must find its queue.
      loop.execute(() -> updateQueue(queue));
    } else {
      updateQueue(queue);
    }
    scheduleDispatch();
  }

  /** Returns whether a connection with {@code settings} has the pin {@code key}. */
  boolean hasPin(ShardDatabase database, ConnectionSettings settings, Pin.Key key) {
    for (PooledConnection connection : connections) {
      if (connection.statements.hasPin(database, key)
          && connection.isReusable()
          && connection.getSettings().equals(settings)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns an idle connection for pins that no statement needs yet, or null unless half of the
   * connections and prepared statements are free. The oldest few share such pins, so that a table's
   * connection is rarely busy, and the others can still be closed as idle.
   */
  @Nullable PooledConnection findSpareConnection(
      ShardDatabase database, ConnectionSettings settings) {
    if (!statements.isHalfFree() || countFreeConnections() <= maxConnectionCount / 2) {
      return null;
    }
    return idleConnections.stream()
        .filter(connection ->
            connection.getDatabase().equals(database)
                && connection.isReusable()
                && connection.hasWorkingSentinels()
                && connection.getSettings().equals(settings))
        .sorted(Comparator.comparingLong(connection -> connection.getChannel().getConnectionId()))
        .limit(MIN_CONNECTION_COUNT)
        .min(Comparator.comparingInt(connection -> connection.statements.size()))
        .orElse(null);
  }

  /** Lends the result of {@link #findSpareConnection} until it is released. */
  void takeSpareConnection(PooledConnection connection) {
    idleConnections.remove(connection);
    spareConnections.add(connection);
  }

  boolean isSpare(PooledConnection connection) {
    return spareConnections.contains(connection);
  }

  MysqlConnections listConnections(String serverUuid) {
    return new MysqlConnections(
        serverUuid,
        connections.stream()
            .filter(connection -> connection.getServerUuid().equals(serverUuid))
            .map(connection -> connection.getChannel().getConnectionId())
            .toList());
  }

  /** Tells {@code listener} whether this is the server of {@code others}, and has none of them. */
  public void checkConnections(MysqlConnections others, Consumer<Boolean> listener) {
    // Without PROCESS, MySQL would hide other accounts' threads. It then refuses INNODB_CMP.
    sideEffects.readObjects(
        """
        SELECT @@server_uuid AS uuid FROM information_schema.innodb_cmp
        WHERE NOT EXISTS (SELECT 1 FROM information_schema.processlist WHERE id IN (%s)) LIMIT 1\
        """
            .formatted(
                others.ids().stream().map(String::valueOf).collect(Collectors.joining(", "))),
        rows ->
            listener.accept(
                !rows.isEmpty() && others.serverUuid().equals(rows.getFirst().get("uuid"))),
        _ -> listener.accept(false));
  }

  ThreadKiller getKiller() {
    return killer;
  }

  /** Returns why no further session may reserve a connection, or null. Half are left to others. */
  public @Nullable String findReservationRefusal() {
    int limit = maxConnectionCount / 2 * share.reservations.loopCount;
    return nodeReservationCount.get() < limit
        ? null
        : "%d sessions have reserved a connection, which is a node's limit".formatted(limit);
  }

  void addReservation(PooledConnection connection) {
    if (connection.getChannel().isOpen() && reservedConnections.add(connection)) {
      nodeReservationCount.incrementAndGet();
    }
  }

  /** Returns how many connections this pool may have, with those that it has reserved. */
  private int getCapacity() {
    return maxConnectionCount
        + reservedConnections.size()
        - nodeReservationCount.get() / share.reservations.loopCount;
  }

  private List<StatementCache> listIdleCaches() {
    return Stream.concat(idleConnections.stream(), spareConnections.stream())
        .map(connection -> connection.statements)
        .toList();
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled && !(waitingQueues.isEmpty() && blockedWaitingQueues.isEmpty())) {
      isDispatchScheduled = true;
      loop.execute(this::dispatchWaiters);
    }
  }

  private void dispatchWaiters() {
    List<Runnable> grants = new ArrayList<>();
    List<StatementQueue> servedQueues = new ArrayList<>();
    int unservedCount = 0;
    for (SequencedSet<StatementQueue> candidates : List.of(waitingQueues, blockedWaitingQueues)) {
      for (StatementQueue queue : candidates) {
        int formerGrantCount = grants.size();
        PooledConnection idle;
        while (!queue.waiters.isEmpty()
            && mayRun(queue)
            && (idle = takeIdleConnection(queue)) != null) {
          PooledConnection connection = idle;
          Ticket ticket = queue.waiters.remove();
          startStatement(connection, ticket);
          grants.add(() -> lendConnection(connection, ticket));
        }
        if (grants.size() > formerGrantCount) {
          servedQueues.add(queue);
        }
        if (queue.isBlocked && !hasRoomForBlocked()) {
          break;
        }
        unservedCount +=
            mayRun(queue)
                ? Math.min(queue.waiters.size(), getLimit(queue) - queue.runningCount)
                : 0;
        while (unservedCount > openingCount && mayRun(queue) && tryOpenConnection(queue.key)) {
          // Each call begins a login.
        }
        if (unservedCount > openingCount && idleConnections.isEmpty()) {
          break;
        }
      }
    }
    for (StatementQueue queue : servedQueues) {
      getWaitingQueues(queue).remove(queue);
      updateQueue(queue);
    }
    isDispatchScheduled = false;
    grants.forEach(Runnable::run);
  }

  private void startStatement(PooledConnection connection, Ticket ticket) {
    connection.ticket = ticket;
    connection.lastUseNanos = loop.nanoTime();
    ticket.queue().runningCount++;
    blockedCount += ticket.queue().isBlocked ? 1 : 0;
  }

  private SequencedSet<StatementQueue> getWaitingQueues(StatementQueue queue) {
    return queue.isBlocked ? blockedWaitingQueues : waitingQueues;
  }

  /** Lists {@code queue} as waiting, or forgets it, after a change of its statements. */
  private void updateQueue(StatementQueue queue) {
    if (!queue.waiters.isEmpty()) {
      getWaitingQueues(queue).add(queue);
      return;
    }
    getWaitingQueues(queue).remove(queue);
    if (queue.runningCount == 0) {
      queues.remove(queue.key, queue);
    }
  }

  private void setBlocked(StatementQueue queue, boolean isBlocked) {
    if (queue.isBlocked != isBlocked) {
      boolean isWaiting = getWaitingQueues(queue).remove(queue);
      queue.isBlocked = isBlocked;
      blockedCount += isBlocked ? queue.runningCount : -queue.runningCount;
      if (isWaiting) {
        getWaitingQueues(queue).add(queue);
      }
    }
  }

  private List<Ticket> removeWaiters(Predicate<Ticket> filter) {
    List<Ticket> removed = new ArrayList<>();
    for (SequencedSet<StatementQueue> candidates : List.of(waitingQueues, blockedWaitingQueues)) {
      for (StatementQueue queue : List.copyOf(candidates)) {
        queue.waiters.removeIf(ticket -> filter.test(ticket) && removed.add(ticket));
        updateQueue(queue);
      }
    }
    return removed;
  }

  private int countFreeConnections() {
    return getCapacity() - connections.size() + idleConnections.size();
  }

  private int getLimit(StatementQueue queue) {
    if (queue.isBlocked) {
      return hasRoomForBlocked() ? 1 : 0;
    }
    return queue.pinKey == null
        ? MAX_CONNECTION_COUNT
        : Math.clamp(countFreeConnections() / TABLE_SHARE_DIVISOR, 1, MAX_STATEMENTS_PER_TABLE);
  }

  private boolean mayRun(StatementQueue queue) {
    return queue.runningCount < getLimit(queue);
  }

  private boolean hasRoomForBlocked() {
    return blockedCount < maxConnectionCount / 4;
  }

  /** Takes back the connections of statements that wait for a lock, once others may need them. */
  private void preemptBlockedStatements(long now) {
    boolean rotates =
        !hasRoomForBlocked()
            && !blockedWaitingQueues.isEmpty()
            && now - rotationNanos > ROTATION_INTERVAL.toNanos();
    boolean isScarce =
        countFreeConnections() < maxConnectionCount / 4 || now - nextOpeningNanos < 0;
    if (isInspecting || !(rotates || isScarce)) {
      return;
    }
    rotationNanos = rotates ? now : rotationNanos;
    Map<PooledConnection, Ticket> suspects = new HashMap<>();
    for (PooledConnection connection : connections) {
      Ticket ticket = connection.ticket;
      if (ticket != null
          && now - connection.lastUseNanos > SUSPICION_DELAY.toNanos()
          && (rotates || !ticket.queue().isBlocked)) {
        suspects.put(connection, ticket);
      }
    }
    suspects.keySet().stream()
        .collect(Collectors.groupingBy(connection -> connection.getSettings().account()))
        .values()
        .forEach(group -> {
          isInspecting = true;
          killer.killLockWaiters(
              group,
              victim -> tryPreempt(victim, suspects.get(victim)),
              () -> isInspecting = false);
        });
  }

  private boolean tryPreempt(PooledConnection victim, @Nullable Ticket suspect) {
    Ticket ticket = victim.ticket;
    if (ticket == null || !ticket.equals(suspect) || !ticket.borrower().tryPreempt()) {
      return false;
    }
    setBlocked(ticket.queue(), true);
    victim.getChannel().close(new IOException("the statement has waited for a lock"));
    return true;
  }

  /** Prefers a connection that has pinned the first table, and then the most recently used. */
  private @Nullable PooledConnection takeIdleConnection(StatementQueue queue) {
    int bestIndex = -1;
    int otherDatabaseIndex = -1;
    for (int index = idleConnections.size() - 1; index >= 0; index--) {
      PooledConnection connection = idleConnections.get(index);
      if (!connection.getDatabase().equals(queue.key.database())) {
        boolean fits =
            connection.isReusable() && connection.getSettings().equals(queue.key.settings());
        otherDatabaseIndex = fits ? index : otherDatabaseIndex;
        continue;
      }
      boolean isPinned =
          queue.pinKey == null || connection.statements.hasPin(queue.key.database(), queue.pinKey);
      if ((isPinned || bestIndex < 0)
          && connection.isReusable()
          && connection.getSettings().equals(queue.key.settings())) {
        bestIndex = index;
        if (isPinned) {
          break;
        }
      }
    }
    // Changing the database costs a round trip, so at first each shard gets connections of its own.
    if (bestIndex < 0
        && (connections.size() + openingCount >= getCapacity() / 2
            || loop.nanoTime() - nextOpeningNanos < 0)) {
      bestIndex = otherDatabaseIndex;
    }
    return bestIndex < 0 ? null : idleConnections.remove(bestIndex);
  }

  /** One that is in use is closed when it is released. */
  private void replaceConnections(String account) {
    for (PooledConnection connection : List.copyOf(connections)) {
      if (connection.getSettings().account().equals(account)) {
        connection.retire();
        if (idleConnections.remove(connection)) {
          connections.remove(connection);
          connection.getChannel().quit();
        }
      }
    }
  }

  private void closeIdleConnection() {
    PooledConnection oldest = idleConnections.removeFirst();
    connections.remove(oldest);
    oldest.getChannel().quit();
  }

  private boolean tryOpenConnection(StatementQueue.Key key) {
    if (openingCount == MAX_OPENING_COUNT) {
      return false;
    }
    if (connections.size() + openingCount >= getCapacity()
        || loop.nanoTime() - nextOpeningNanos < 0) {
      if (idleConnections.isEmpty()) {
        return false;
      }
      // It has other settings.
      closeIdleConnection();
    }
    openingCount++;
    String formerState = accounts.findState(key.settings().account());
    connect(
        key.database(),
        key.settings(),
        channel -> setUp(channel, key, formerState),
        failure -> failOpening(key, failure));
    return true;
  }

  void connect(
      ShardDatabase database,
      ConnectionSettings settings,
      Consumer<MysqlChannel> onOpen,
      Consumer<IOException> onFailure) {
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
                database.name,
                capabilities,
                Map.of("program_name", "schemalog")),
        onOpen,
        onFailure);
  }

  /** {@code formerState} is that of the account before the login. */
  private void setUp(MysqlChannel channel, StatementQueue.Key key, @Nullable String formerState) {
    ConnectionSettings settings = key.settings();
    Consumer<Exception> abandon =
        failure -> {
          channel.quit();
          failOpening(key, failure);
        };
    if (connections.isEmpty()) {
      systemTables.markOutdated();
    }
    systemTables.loadIfNeeded(channel, key.database());
    channel.setAlias(key.database().alias);
    accounts.sendRead(channel, settings.account());
    Reply selfTest = SessionSetup.sendInitialSettings(channel);
    SessionSetup.applySettings(
        channel,
        settings.assignments(),
        settings.syntaxModes(),
        facts -> {
          if (!Objects.equals(formerState, accounts.findState(settings.account()))) {
            // The login may have preceded a change. The waiters open another connection.
            channel.quit();
            openingCount--;
            scheduleDispatch();
          } else if (!isClosed) {
            addConnection(
                new PooledConnection(
                    this,
                    channel,
                    key.database(),
                    settings,
                    facts,
                    selfTest.hasError(MysqlException.SYNTAX_ERROR)));
          } else {
            abandon.accept(new IOException(address + " is no longer used"));
          }
        },
        abandon);
  }

  private void addConnection(PooledConnection connection) {
    openingCount--;
    SessionSetup.Facts facts = connection.getFacts();
    statements.setLimit(
        (int)
            Math.min(
                facts.maxStatementCount() / 4 * 3 / share.statementDivisor,
                share.heapBytes / StatementCache.ENTRY_BYTES));
    maxConnectionCount =
        Math.clamp(
            facts.maxConnectionCount() * 7L / 8 / share.connectionDivisor,
            MIN_CONNECTION_COUNT,
            MAX_CONNECTION_COUNT);
    connections.add(connection);
    connection.lastUseNanos = loop.nanoTime();
    connection
        .getChannel()
        .setCloseListener(() -> {
          connections.remove(connection);
          idleConnections.remove(connection);
          if (reservedConnections.remove(connection)) {
            nodeReservationCount.decrementAndGet();
          }
          connection.statements.clear();
          scheduleDispatch();
        });
    release(connection);
  }

  /** While the server is full, the waiters share the open connections. */
  private void failOpening(StatementQueue.Key key, Exception failure) {
    openingCount--;
    if (failure instanceof MysqlException error
        && error.getNumber() == MysqlException.TOO_MANY_CONNECTIONS) {
      nextOpeningNanos = loop.nanoTime() + FULL_SERVER_DELAY.toNanos();
      if (connections.isEmpty() && openingCount == 0) {
        // Another executor or replica may have connections.
        IOException cause = new IOException(address + " has too many connections", failure);
        removeWaiters(_ -> true).forEach(ticket -> ticket.borrower().onFailure(cause));
      }
    } else {
      removeWaiters(ticket ->
              ticket.queue().key.settings().equals(key.settings())
                  && ticket.queue().key.database().equals(key.database()))
          .forEach(ticket -> ticket.borrower().onFailure(failure));
    }
    scheduleDispatch();
  }
}
