package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real publishers and subscribers in simulated time, with roles and histories set by the test. */
final class TrackerFixture implements SimulatedTransport.Timeline {
  private static final long PROMISED_MILLIS = 10_000;

  /** A message as it was sent, before any interceptor. */
  record Sent(String sender, String recipient, TrackerMessage message) {}

  final List<Sent> sentMessages = new ArrayList<>();

  /** The one-way latency of each message. */
  LongSupplier latencyMillis = () -> 1;

  @Nullable String rolloutId;

  private final SteppedLoop scheduler = new SteppedLoop();
  private final SimulatedTransport transport =
      new SimulatedTransport(this, () -> latencyMillis.getAsLong());
  private final List<List<Server>> shards;

  /** Starts shards with tables {@code table0} and up in 100 shapes, and member 0 as the primary. */
  TrackerFixture(int shardCount, int tableCount) {
    shards =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> NodeName.serversOf(shard).stream().map(Server::new).toList())
            .toList();
    setInterceptor(SimulatedTransport.RELIABLE);
    for (int shard = 0; shard < shardCount; shard++) {
      for (int number = 0; number < tableCount; number++) {
        int table = number;
        save(shard, history -> TestChanges.create(history, "table" + table, table % 100));
      }
    }
  }

  Server getServer(int shard, int member) {
    return shards.get(shard).get(member);
  }

  void setInterceptor(SimulatedTransport.Interceptor interceptor) {
    transport.setInterceptor((sender, recipient, message) -> {
      sentMessages.add(new Sent(sender, recipient, message));
      return interceptor.intercept(sender, recipient, message);
    });
  }

  SchemaSubscriber startRouter() {
    SchemaSubscriber subscriber =
        new SchemaSubscriber(
            transport.new Loop("router", task -> schedule(0, task)), shards.size());
    subscriber.start();
    return subscriber;
  }

  SchemaSubscriber startLoadedRouter() {
    SchemaSubscriber subscriber = startRouter();
    runUntilCurrent(subscriber);
    runFor(10);
    return subscriber;
  }

  /**
   * Commits a change, which every server that is not held back applies at once. Returns its index.
   */
  long save(int shard, Function<SchemaHistory, TableChange> resolver) {
    SchemaHistory before = getLatestHistory(shard);
    long index = before.knownIndex() + 1 + shard;
    SchemaHistory after =
        before.apply(
            new SchemaChange("change" + index, "", rolloutId, List.of(resolver.apply(before))),
            new LogPosition(shard, 1, index));
    for (Server server : shards.get(shard)) {
      if (!server.heldBack) {
        server.history = after;
        server.publisher.onSchemaChanged();
      }
    }
    return index;
  }

  long alter(int shard, String table, int shape) {
    return save(shard, history -> TestChanges.alter(history, table, shape));
  }

  SchemaHistory getLatestHistory(int shard) {
    return shards.get(shard).stream()
        .map(server -> server.history)
        .max(Comparator.comparingLong(SchemaHistory::knownIndex))
        .orElseThrow();
  }

  boolean isCurrent(SchemaSubscriber subscriber, int shard) {
    ShardView view = subscriber.view().getShardView(shard);
    SchemaHistory history = getLatestHistory(shard);
    return view != null
        && view.position().equals(history.schemaPosition())
        && view.catalog().equals(history.catalog());
  }

  void runUntilCurrent(SchemaSubscriber subscriber) {
    runUntil(
        () -> IntStream.range(0, shards.size()).allMatch(shard -> isCurrent(subscriber, shard)));
  }

  /** Fails unless the condition holds within the promised ten seconds. */
  void runUntil(BooleanSupplier condition) {
    long deadline = nowMillis() + PROMISED_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis()).as("simulated milliseconds").isLessThan(deadline);
      runFor(1);
    }
  }

  void runFor(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  <M extends TrackerMessage> List<M> getSent(Class<M> type) {
    return sentMessages.stream()
        .map(Sent::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  int getConnectionAttemptCount() {
    return transport.connectionAttemptCount;
  }

  int countBytesExceptHeartbeats() {
    return sentMessages.stream()
        .map(Sent::message)
        .filter(message -> !(message instanceof Heartbeat))
        .mapToInt(message -> TrackerMessage.PROTOCOL.codec().toBytes(message).length)
        .sum();
  }

  @Override
  public long nowMillis() {
    return Duration.ofNanos(scheduler.nanoTime()).toMillis();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    scheduler.schedule(Duration.ofMillis(delayMillis), task);
  }

  final class Server implements PublisherHost {
    final NodeName node;
    SchemaHistory history;
    long lagMillis;
    long acknowledgedIndex;

    /** Whether the server misses new changes and cannot reach a majority. */
    boolean heldBack;

    private ServerRole role;
    private long term = 1;
    private SimulatedTransport.Loop loop;
    private SchemaPublisher publisher;

    private Server(NodeName node) {
      this.node = node;
      history = SchemaHistory.empty(node.shard());
      role = node.member() == 0 ? ServerRole.PRIMARY : ServerRole.REPLICA;
      start();
    }

    void start() {
      loop = transport.new Loop(node.toString(), task -> schedule(0, task));
      publisher = loop.startPublisher(node, this);
      publisher.setAcknowledgementListener(index -> acknowledgedIndex = index);
    }

    void crash() {
      publisher.close();
      loop.crash();
    }

    void setRole(ServerRole newRole, long newTerm) {
      role = newRole;
      term = newTerm;
      publisher.onRoleChanged();
    }

    @Override
    public SchemaHistory getHistory() {
      return history;
    }

    @Override
    public Optional<Boolean> containsPosition(LogPosition position) {
      return position.index() <= history.knownIndex() ? Optional.of(true) : Optional.empty();
    }

    @Override
    public Heartbeat getHeartbeat() {
      return new Heartbeat(
          term, role, history.knownIndex(), history.schemaPosition().index(), lagMillis);
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
      schedule(2, () -> callback.accept(role == ServerRole.PRIMARY && !heldBack));
    }
  }
}
