package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.Topology.Observation;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Observes a shard's listed and discovered servers during one term. Thread-safe. */
public final class TopologyMonitor implements AutoCloseable {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUIREMENTS_INTERVAL = Duration.ofSeconds(30);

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
  private final ServerRecords records = new ServerRecords();
  private final ServerDiscovery discovery;

  /** By server number. A number that is not in use has none. */
  private final Map<Integer, Observer> observers = new ConcurrentHashMap<>();

  private final List<IntFunction<Thread>> serverTasks = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile Topology topology;
  private volatile int source = Topology.NO_SERVER;
  private volatile @Nullable SourceClock sourceClock;
  private volatile boolean closed;

  /** {@code saved} gives the transactions in the shard's log, on any thread. */
  public TopologyMonitor(MysqlShard shard, Supplier<GtidSet> saved) {
    this.shard = shard;
    this.discovery = new ServerDiscovery(shard, records, saved);
    this.topology =
        createTopology(
            IntStream.range(0, shard.countServers())
                .mapToObj(
                    server -> Observation.ofSilent(shard.getAddress(server), true, null, 0, null))
                .toList());
  }

  /** Called once the records are loaded. */
  public synchronized void start() {
    updateObservers();
    threads.add(Thread.ofVirtual().name("mysql-topology").start(this::updateUntilClosed));
  }

  /**
   * Starts a thread for each server number, also for later ones, and interrupts it in {@link
   * #close}.
   */
  public synchronized void runForEachServer(Thread.Builder builder, IntConsumer task) {
    if (!closed) {
      IntFunction<Thread> starter = server -> builder.start(() -> task.accept(server));
      serverTasks.add(starter);
      IntStream.range(0, topology.servers().size()).mapToObj(starter).forEach(threads::add);
    }
  }

  /** Returns the numbers of the listed and discovered servers. */
  public Set<Integer> listServers() {
    return Set.copyOf(observers.keySet());
  }

  /** See {@link Topology#findOtherPrimary}. */
  public @Nullable String findOtherPrimary(Topology observed, int server) {
    return observed.findOtherPrimary(server, discovery::findRefusal);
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
    return topology.servers().stream()
        .allMatch(server -> server.connectionNumber() > 0 || !server.isInUse());
  }

  /** Makes each poll of the source read its clock. */
  public void setSourceClock(SourceClock clock) {
    sourceClock = clock;
  }

  /** Returns the last connection on which {@code server} answered and that has ended, or null. */
  public @Nullable EndedConnection findPreviousConnection(int server) {
    Observer observer = observers.get(server);
    return observer == null ? null : observer.previousConnection;
  }

  public int getSource() {
    return source;
  }

  public void setSource(int server) {
    source = server;
  }

  /** Makes the servers other than the source report their executed sets soon. */
  public void requestExecutedSets() {
    for (Observer observer : observers.values()) {
      if (observer.server != source && observer.discoveredUuid == null) {
        observer.poller.requestPoll();
      }
    }
  }

  /** Makes every server report soon. */
  public void requestStates() {
    observers.values().forEach(observer -> observer.poller.requestPoll());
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
    threads.forEach(Thread::interrupt);
    observers.values().forEach(Observer::close);
    notifyAll();
  }

  private void updateUntilClosed() {
    try {
      while (true) {
        Thread.sleep(UPDATE_INTERVAL);
        shard.directory().reloadConfig();
        if (hasPolledAll()) {
          discovery.updateServers(topology, source);
        }
        updateObservers();
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    }
  }

  /** Follows the cluster file and the discovered servers. */
  private synchronized void updateObservers() {
    if (closed) {
      return;
    }
    List<Address> listed = shard.getListedServers();
    Map<Address, String> discovered = new LinkedHashMap<>();
    records.getDiscoveredServers().forEach((uuid, address) -> discovered.put(address, uuid));
    discovered.keySet().removeIf(address -> !shard.getSources().mayDiscover(address));
    List<Address> addresses = Stream.concat(listed.stream(), discovered.keySet().stream()).toList();
    shard.assignServers(addresses);
    for (int server = 0; server < shard.countServers(); server++) {
      Address address = shard.getAddress(server);
      boolean isInUse = addresses.contains(address);
      Observer former = observers.get(server);
      if (former != null && isInUse && former.address.equals(address)) {
        former.discoveredUuid = discovered.get(address);
      } else if (former != null || isInUse) {
        boolean isNew = server == topology.servers().size();
        publish(
            server,
            Observation.ofSilent(
                address, listed.contains(address), discovered.get(address), 0, null));
        if (former != null) {
          former.close();
          observers.remove(server);
        }
        if (isInUse) {
          observers.put(server, new Observer(server, address, discovered.get(address)));
        }
        for (int index = 0; isNew && index < serverTasks.size(); index++) {
          threads.add(serverTasks.get(index).apply(server));
        }
      }
    }
  }

  private synchronized void publish(int server, Observation observation) {
    List<Observation> servers = new ArrayList<>(topology.servers());
    var _ = server == servers.size() ? servers.add(observation) : servers.set(server, observation);
    topology = createTopology(servers);
    notifyAll();
  }

  private Topology createTopology(List<Observation> servers) {
    return new Topology(servers, shard.getConfirmationCount(), records.getSourceUuid());
  }

  private void removeReplacedServers() {
    Topology current = topology;
    if (current.hasAllStates()) {
      Set<String> uuids = new HashSet<>(records.getDiscoveredServers().keySet());
      current.createGraph().nodes().forEach(node -> uuids.add(node.uuid()));
      records.retainServers(uuids);
    }
  }

  /** Turns the samples of one server into the shard's observations. */
  private final class Observer implements ServerPoller.Listener {
    private final int server;
    private final Address address;
    private final ServerPoller poller;
    private volatile @Nullable String discoveredUuid;
    private volatile @Nullable EndedConnection previousConnection;
    private boolean isClosed;

    // Confined to the poller's thread.
    private ServerPoller.@Nullable Sample lastSample;
    private List<String> problems = List.of();
    private Deadline requirementsDue = Deadline.after(Duration.ZERO);
    private Deadline earliestRequirementsCheck = requirementsDue;
    private Deadline writesEnd = Deadline.after(Duration.ZERO);
    private @Nullable Deadline switchoverEnd;
    private boolean tookWrites;

    Observer(int server, Address address, @Nullable String discoveredUuid) {
      this.server = server;
      this.address = address;
      this.discoveredUuid = discoveredUuid;
      this.poller = ServerPoller.addListener(shard, address, this);
    }

    @Override
    public void onSample(ServerPoller.Sample sample, MysqlSession session) throws SQLException {
      ServerState state = sample.state();
      String expectedUuid = discoveredUuid;
      if (expectedUuid != null && !expectedUuid.equals(state.uuid())) {
        records.removeDiscoveredServer(expectedUuid);
        onConnectionEnd(sample.connectionNumber(), "another server has its address");
        return;
      }
      ServerPoller.Sample previous = lastSample;
      if (previous == null
          || (!(problems.isEmpty() && state.replicaProblems().isEmpty())
              && earliestRequirementsCheck.hasPassed())) {
        requirementsDue.expire();
      }
      if (requirementsDue.hasPassed()
          && !(shard.sharesServers() && sample.queryDeadline().hasPassed())) {
        problems = ServerRequirements.findProblems(session, shard.getDatabase());
        requirementsDue = Deadline.after(REQUIREMENTS_INTERVAL);
        earliestRequirementsCheck = Deadline.after(ServerPoller.ROLE_INTERVAL.dividedBy(2));
      }
      lastSample = sample;
      synchronized (TopologyMonitor.this) {
        if (isClosed) {
          return;
        }
        SourceClock clock = sourceClock;
        if (clock != null && server == source && sample.clock() != null) {
          clock.addReading(server, sample.clock());
        }
        recordWrites(previous == null ? state : previous.state(), state);
        publish(
            server,
            new Observation(
                address,
                discoveredUuid == null,
                discoveredUuid,
                state,
                sample.polledMillis(),
                sample.connectionNumber(),
                tookWrites,
                records.getErrantSet(state.uuid()),
                records.getRecord(state.uuid()),
                sample.replicas(),
                problems.isEmpty() ? null : String.join("; ", problems)));
        if (previous == null) {
          removeReplacedServers();
        }
      }
    }

    @Override
    public void onConnectionEnd(long connectionNumber, @Nullable String problem) {
      if (lastSample != null) {
        long elapsedMillis =
            Math.clamp(
                System.currentTimeMillis() - lastSample.polledMillis(),
                0,
                ServerPoller.MAX_POLL_INTERVAL.toMillis());
        previousConnection =
            new EndedConnection(
                connectionNumber,
                TimeUnit.MILLISECONDS.toSeconds(lastSample.state().clockMillis() + elapsedMillis));
        lastSample = null;
      }
      synchronized (TopologyMonitor.this) {
        if (problem != null && !isClosed) {
          publish(
              server,
              Observation.ofSilent(
                  address, discoveredUuid == null, discoveredUuid, connectionNumber, problem));
        }
      }
    }

    /** The caller holds the monitor's lock. */
    void close() {
      isClosed = true;
      poller.removeListener(this);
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
      if (server != source && !state.sources().isEmpty() && !tookWrites) {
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
