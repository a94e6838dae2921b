package io.schemalog.binlog.topology;

import io.schemalog.agent.leader.ClockReading;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SessionLease;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Deadline;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Polls one MySQL server for all shards that this process leads on it, on a thread of its own, so
 * that a silent server delays no other. Thread-safe.
 */
final class ServerPoller {
  static final Duration SERVER_TIMEOUT = Duration.ofSeconds(3);
  static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(5);
  static final Duration ROLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration QUERY_DURATION = Duration.ofMillis(100);
  private static final Duration LEASE_INTERVAL = Duration.ofSeconds(2);

  /**
   * The least time between two polls of a replica's executed set. The transactions that one poll
   * confirms share a sync of the shard's log.
   */
  private static final Duration EXECUTED_INTERVAL = Duration.ofMillis(20);

  private static final AtomicLong LAST_CONNECTION_NUMBER = new AtomicLong();
  private static final Map<Key, ServerPoller> POLLERS = new HashMap<>();

  private record Key(Path directory, Address address) {}

  /**
   * One poll.
   *
   * @param polledMillis the wall-clock time before {@code state} was requested
   * @param connectionNumber changes whenever the server may have been replaced or restarted
   * @param clock null if its reading took too long
   * @param replicas those that were recently connected to the server
   * @param queryDeadline after which listeners leave their queries to a later poll
   */
  record Sample(
      ServerState state,
      long polledMillis,
      long connectionNumber,
      @Nullable ClockReading clock,
      List<ServerState.Peer> replicas,
      Deadline queryDeadline) {}

  /** Called on the poller's thread, and possibly once more after its removal. */
  interface Listener {
    /** May query the server on {@code session}. */
    void onSample(Sample sample, MysqlSession session) throws SQLException;

    /** {@code problem} is null if the poller connects again at once. */
    void onConnectionEnd(long connectionNumber, @Nullable String problem);
  }

  private final Key key;
  private final MysqlShard shard;
  private final Thread thread;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Semaphore requests = new Semaphore(0);

  private ServerPoller(Key key, MysqlShard shard) {
    this.key = key;
    this.shard = shard;
    this.thread =
        Thread.ofPlatform()
            .name("mysql-monitor-" + key.address)
            .daemon()
            .unstarted(this::pollWhileNeeded);
  }

  /** Adds {@code listener} to the poller of {@code address}, which {@code shard} may start. */
  static ServerPoller addListener(MysqlShard shard, Address address, Listener listener) {
    synchronized (POLLERS) {
      ServerPoller poller =
          POLLERS.computeIfAbsent(
              new Key(shard.directory().path(), address), key -> new ServerPoller(key, shard));
      poller.listeners.add(listener);
      if (poller.thread.getState() == Thread.State.NEW) {
        poller.thread.start();
      } else {
        poller.requestPoll();
      }
      return poller;
    }
  }

  void removeListener(Listener listener) {
    synchronized (POLLERS) {
      if (listeners.remove(listener) && listeners.isEmpty()) {
        POLLERS.remove(key);
        thread.interrupt();
      }
    }
  }

  void requestPoll() {
    requests.release();
  }

  private void pollWhileNeeded() {
    try {
      while (!listeners.isEmpty()) {
        long connectionNumber = LAST_CONNECTION_NUMBER.incrementAndGet();
        try (MysqlSession session =
            new MysqlSession(shard.getConnector(key.address, SERVER_TIMEOUT))) {
          pollSession(session, connectionNumber);
          listeners.forEach(listener -> listener.onConnectionEnd(connectionNumber, null));
        } catch (SQLException e) {
          String problem = TopologyMonitor.describeFailure(e);
          listeners.forEach(listener -> listener.onConnectionEnd(connectionNumber, problem));
          Thread.sleep(ROLE_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      // The last listener is removed.
    }
  }

  private void pollSession(MysqlSession session, long connectionNumber)
      throws SQLException, InterruptedException {
    Deadline leasesDue = Deadline.after(LEASE_INTERVAL);
    Deadline replicasDue = Deadline.after(Duration.ZERO);
    Deadline pollDue = Deadline.after(MAX_POLL_INTERVAL);
    List<ServerState.Peer> replicas = List.of();
    ServerState state = null;
    while (!listeners.isEmpty()) {
      if (leasesDue.hasPassed()) {
        SessionLease.killExpiredSessions(session);
        leasesDue = Deadline.after(LEASE_INTERVAL);
      }
      if (replicasDue.hasPassed()) {
        replicas = ServerDiscovery.queryReplicas(session, key.address);
        replicasDue = Deadline.after(ROLE_INTERVAL.multipliedBy(2));
      }
      long beforeMillis = ClockReading.readMonotonicMillis();
      long polledMillis = System.currentTimeMillis();
      ServerState previous = state;
      state = ServerState.query(session);
      // After a restore, or a pause that may hide one, the server gets a new connection number.
      if (previous != null
          && (pollDue.hasPassed() || !state.executed().containsAll(previous.executed()))) {
        return;
      }
      pollDue = Deadline.after(MAX_POLL_INTERVAL);
      boolean isPrompt =
          ClockReading.readMonotonicMillis() - beforeMillis <= ClockReading.MAX_DURATION_MILLIS;
      ClockReading clock = isPrompt ? new ClockReading(state.clockMillis(), beforeMillis) : null;
      Sample sample =
          new Sample(
              state,
              polledMillis,
              connectionNumber,
              clock,
              replicas,
              Deadline.after(QUERY_DURATION));
      for (Listener listener : listeners) {
        listener.onSample(sample, session);
      }
      Thread.sleep(EXECUTED_INTERVAL);
      var _ =
          requests.tryAcquire(
              ROLE_INTERVAL.minus(EXECUTED_INTERVAL).toNanos(), TimeUnit.NANOSECONDS);
      requests.drainPermits();
    }
  }
}
