package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SessionLease;
import io.schemalog.binlog.topology.Topology.Observation;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls a shard's servers, each on a thread of its own, so that a silent one delays no other.
 * Thread-safe.
 */
public final class TopologyMonitor implements AutoCloseable {
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ROLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(5);

  private static final Duration LEASE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REQUIREMENTS_INTERVAL = Duration.ofSeconds(30);

  /**
   * The least time between two polls of a replica's executed set. The transactions that one poll
   * confirms share a sync of the shard's log.
   */
  private static final Duration EXECUTED_INTERVAL = Duration.ofMillis(20);

  /** How long a new primary may take writes while the replicas still follow the former one. */
  public static final Duration SWITCHOVER_DURATION = Duration.ofSeconds(3);

  /** A replica's own transactions that are further apart are errant ones, and not a writer's. */
  private static final Duration MAX_WRITE_INTERVAL = Duration.ofSeconds(30);

  /** MySQL hides that an account does not exist by requesting a random authentication plugin. */
  private static final Set<Integer> AUTHENTICATION_PLUGIN_ERRORS = Set.of(1251, 1524);

  /**
   * A connection on which a server has answered.
   *
   * @param endSecond the server's clock when the poller noticed the connection's end
   */
  public record EndedConnection(long number, long endSecond) {}

  private final MysqlShard shard;
  private final List<Poller> pollers = new ArrayList<>();
  private final ServerRecords records = new ServerRecords();
  private volatile Topology topology;
  private volatile int source = Topology.NO_SERVER;
  private volatile @Nullable SourceClock sourceClock;
  private volatile boolean closed;

  public TopologyMonitor(MysqlShard shard) {
    this.shard = shard;
    List<Observation> unknown = new ArrayList<>();
    for (int server = 0; server < shard.countServers(); server++) {
      unknown.add(
          new Observation(
              shard.getAddress(server),
              null,
              0,
              0,
              false,
              GtidSet.EMPTY,
              ServerRecord.EMPTY,
              null));
      pollers.add(new Poller(server));
    }
    topology = new Topology(unknown, shard.getConfirmationCount());
  }

  public void start() {
    pollers.forEach(poller -> poller.thread.start());
  }

  public ServerRecords getRecords() {
    return records;
  }

  /** Returns the same instance until there is a new observation. */
  public Topology getTopology() {
    return topology;
  }

  /** Returns whether every server has answered or failed once. */
  public boolean hasPolledAll() {
    return topology.servers().stream().allMatch(server -> server.connectionNumber() > 0);
  }

  /** Makes each poll of the source read its clock. */
  public void setSourceClock(SourceClock clock) {
    sourceClock = clock;
  }

  /** Returns the last connection on which {@code server} answered and that has ended, or null. */
  public @Nullable EndedConnection findPreviousConnection(int server) {
    return pollers.get(server).previousConnection;
  }

  public int getSource() {
    return source;
  }

  public void setSource(int server) {
    source = server;
  }

  /** Makes the servers other than the source report their executed sets soon. */
  public void requestExecutedSets() {
    for (Poller poller : pollers) {
      if (poller.server != source) {
        poller.requests.release();
      }
    }
  }

  /** Makes every server report soon. */
  public void requestStates() {
    pollers.forEach(poller -> poller.requests.release());
  }

  /** Waits until there is an observation after {@code known}, or the monitor is closed. */
  @SuppressWarnings("ReferenceEquality")
  public synchronized void awaitChange(Topology known) throws InterruptedException {
    while (topology == known && !closed) {
      wait();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    pollers.forEach(poller -> poller.thread.interrupt());
    notifyAll();
  }

  private synchronized void publish(int server, Observation observation) {
    List<Observation> servers = new ArrayList<>(topology.servers());
    servers.set(server, observation);
    topology = new Topology(servers, shard.getConfirmationCount());
    notifyAll();
  }

  private void removeReplacedServers() {
    List<String> uuids =
        topology.servers().stream()
            .map(Observation::state)
            .filter(Objects::nonNull)
            .map(ServerState::uuid)
            .toList();
    if (uuids.size() == pollers.size()) {
      records.retainServers(uuids);
    }
  }

  private final class Poller {
    private final int server;
    private final Thread thread;
    private final Semaphore requests = new Semaphore(0);
    private long connectionNumber;
    private volatile @Nullable EndedConnection previousConnection;

    private Deadline writesEnd = Deadline.after(Duration.ZERO);
    private @Nullable Deadline switchoverEnd;
    private boolean tookWrites;

    Poller(int server) {
      this.server = server;
      this.thread =
          Thread.ofPlatform()
              .name("mysql-monitor-" + shard.shard() + "-" + server)
              .daemon()
              .unstarted(this::pollUntilClosed);
    }

    private void pollUntilClosed() {
      try {
        while (!closed) {
          Address address = shard.getAddress(server);
          connectionNumber++;
          try (MysqlSession session =
              new MysqlSession(shard.getConnector(server, SERVER_TIMEOUT))) {
            try {
              pollSession(session, address);
            } finally {
              recordConnectionEnd();
            }
          } catch (SQLException e) {

            publish(
                server,
                new Observation(
                    address,
                    null,
                    0,
                    connectionNumber,
                    false,
                    GtidSet.EMPTY,
                    ServerRecord.EMPTY,
                    describeFailure(e)));
            Thread.sleep(ROLE_INTERVAL);
          }
        }
      } catch (InterruptedException _) {
        // The monitor is closed.
      }
    }

    private void pollSession(MysqlSession session, Address address)
        throws SQLException, InterruptedException {
      Deadline requirementsDue = Deadline.after(Duration.ZERO);
      Deadline leasesDue = Deadline.after(LEASE_INTERVAL);
      List<String> problems = List.of();
      Deadline pollDue = Deadline.after(MAX_POLL_INTERVAL);
      ServerState state = null;
      while (!closed && address.equals(shard.getAddress(server))) {
        if (requirementsDue.hasPassed()
            || !problems.isEmpty()
            || (state != null && !state.replicaProblems().isEmpty())) {
          problems = ServerRequirements.findProblems(session, shard.getDatabase());
          requirementsDue = Deadline.after(REQUIREMENTS_INTERVAL);
        }
        String problem = problems.isEmpty() ? null : String.join("; ", problems);
        long roleDueNanos = System.nanoTime() + ROLE_INTERVAL.toNanos();
        shard.directory().reloadConfig();
        if (leasesDue.hasPassed()) {
          SessionLease.killExpiredSessions(session);
          leasesDue = Deadline.after(LEASE_INTERVAL);
        }
        while (true) {
          SourceClock clock = sourceClock;
          if (clock != null && server == source) {
            clock.readClock(server, session);
          }
          ServerState previous = state;
          long polledMillis = System.currentTimeMillis();
          state = ServerState.query(session);
          // After a restore, or a pause that may hide one, the server gets a new connection number.
          if (previous != null
              && (pollDue.hasPassed() || !state.executed().containsAll(previous.executed()))) {

            return;
          }
          pollDue = Deadline.after(MAX_POLL_INTERVAL);
          recordWrites(previous == null ? state : previous, state);

          publish(
              server,
              new Observation(
                  address,
                  state,
                  polledMillis,
                  connectionNumber,
                  tookWrites,
                  records.getErrantSet(state.uuid()),
                  records.getRecord(state.uuid()),
                  problem));
          if (previous == null) {
            removeReplacedServers();
          }
          Thread.sleep(EXECUTED_INTERVAL);
          long waitNanos = roleDueNanos - System.nanoTime();
          if (waitNanos <= 0 || !requests.tryAcquire(waitNanos, TimeUnit.NANOSECONDS)) {
            break;
          }
          requests.drainPermits();
        }
      }
    }

    private void recordConnectionEnd() {
      Observation last = topology.servers().get(server);
      ServerState state = last.state();
      if (state != null && last.connectionNumber() == connectionNumber) {
        long elapsedMillis =
            Math.clamp(
                System.currentTimeMillis() - last.polledMillis(), 0, MAX_POLL_INTERVAL.toMillis());
        previousConnection =
            new EndedConnection(
                connectionNumber,
                TimeUnit.MILLISECONDS.toSeconds(state.clockMillis() + elapsedMillis));
      }
    }

    private void recordWrites(ServerState previous, ServerState state) {
      if (server == source || writesEnd.hasPassed()) {
        switchoverEnd = null;
        tookWrites = false;
      }
      if (server != source
          && state.isWritable()
          && !previous.getOwnTransactions().equals(state.getOwnTransactions())) {
        writesEnd = Deadline.after(MAX_WRITE_INTERVAL);
        if (switchoverEnd == null) {
          switchoverEnd = Deadline.after(SWITCHOVER_DURATION);
        }
        tookWrites = switchoverEnd.hasPassed();
      }
      if (server != source && state.sourceUuid() != null && !tookWrites) {
        records.setErrantSet(state.uuid(), state.getOwnTransactions());
      }
    }
  }

  /** Returns the message of {@code failure} without the driver's connection number. */
  public static String describeFailure(Exception failure) {
    String message = String.valueOf(failure.getMessage()).replaceFirst("^\\(conn=-?\\d+\\) ", "");
    return failure instanceof SQLException error
            && AUTHENTICATION_PLUGIN_ERRORS.contains(error.getErrorCode())
        ? "Access denied: the account does not exist, or needs caching_sha2_password ("
            + message
            + ")"
        : message;
  }
}
