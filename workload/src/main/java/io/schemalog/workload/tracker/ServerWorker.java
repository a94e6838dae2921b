package io.schemalog.workload.tracker;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.tracker.Heartbeat;
import io.schemalog.tracker.PublisherHost;
import io.schemalog.tracker.SchemaPublisher;
import io.schemalog.tracker.TrackerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the publishers of several shards on a few threads. They share their initial history. */
final class ServerWorker implements Worker {
  /** The changes that a shard applies in one loop iteration. */
  private static final int BATCH_SIZE = 10;

  private static final int THREAD_COUNT = 4;

  private final List<NettyEventLoop> loops;
  private final SchemaHistory initialHistory;
  private final Set<NodeName> localServers;
  private final List<Shard> shards = new ArrayList<>();
  private long reportedCpuMicros;

  ServerWorker(ClusterDirectory cluster, SyntheticSchema schema, String host) {
    localServers = Set.copyOf(NotificationBenchmark.selectNodes(cluster.config().servers(), host));
    loops =
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(
                number -> NettyEventLoop.start(cluster, Credential.NODE, "publishers" + number))
            .toList();
    initialHistory = schema.createHistory();
  }

  @Override
  public long[] perform(Step step, long[] arguments) {
    long[] counters = new long[Counter.values().length];
    switch (step) {
      case START -> Arrays.stream(arguments).forEach(number -> shards.add(new Shard((int) number)));
      case ROLL_OUT -> rollOut(RolloutSchedule.fromNumbers(arguments));
      case READ_COUNTERS -> {
        counters[Counter.CPU_MICROS.ordinal()] = ProcessGauges.getCpuMicros() - reportedCpuMicros;
        reportedCpuMicros += Counter.CPU_MICROS.get(counters);
      }
      case MEASURE_HEAP -> throw new IllegalArgumentException("servers do not perform " + step);
    }
    return counters;
  }

  private void rollOut(RolloutSchedule rollout) {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Shard shard : shards) {
      if (shard.number >= rollout.firstShard() && shard.number < rollout.endShard()) {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        results.add(saved);
        shard.loop.execute(() ->
            shard.loop.schedule(
                Duration.ofNanos(
                    1000
                        * Math.max(
                            0,
                            rollout.getIntendedMicros(shard.number)
                                - ProcessGauges.getEpochMicros())),
                () -> {
                  if (rollout.disconnects()) {
                    shard.servers.forEach(Server::restart);
                  }
                  shard.save(rollout, 0, saved);
                }));
      }
    }
    results.forEach(CompletableFuture::join);
  }

  private final class Shard implements ConnectionHandler<FullCatalog> {
    private final int number;
    private final NettyEventLoop loop;
    private final List<Server> servers;
    private final Set<Connection<FullCatalog>> fullCatalogConnections = new HashSet<>();
    private SchemaHistory history = initialHistory;

    Shard(int number) {
      this.number = number;
      loop = loops.get(number % THREAD_COUNT);
      servers =
          NodeName.serversOf(number).stream()
              .filter(localServers::contains)
              .map(node -> new Server(this, node))
              .toList();
    }

    void save(RolloutSchedule rollout, int firstTable, CompletableFuture<Void> saved) {
      int count = Math.min(BATCH_SIZE, rollout.tableCount() - firstTable);
      history =
          SyntheticSchema.addColumns(
              history, number, firstTable, count, RolloutSchedule.getColumnName(rollout.number()));
      servers.forEach(server -> server.publisher.onSchemaChanged());
      if (!fullCatalogConnections.isEmpty()) {
        FullCatalog message = new FullCatalog(history.catalog().toSortedMap());
        fullCatalogConnections.forEach(connection -> connection.send(message));
      }
      if (firstTable + count == rollout.tableCount()) {
        saved.complete(null);
      } else {
        loop.schedule(Duration.ofMillis(1), () -> save(rollout, firstTable + count, saved));
      }
    }

    @Override
    public void onOpen(Connection<FullCatalog> connection) {
      fullCatalogConnections.add(connection);
    }

    @Override
    public void onMessage(Connection<FullCatalog> connection, FullCatalog message) {
      connection.close();
    }

    @Override
    public void onClose(Connection<FullCatalog> connection, @Nullable Throwable cause) {
      fullCatalogConnections.remove(connection);
    }
  }

  /** A member without a log. Member 0 is the primary, and confirms that at once. */
  private static final class Server implements PublisherHost {
    private final Shard shard;
    private final ServerRole role;
    private SchemaPublisher publisher;

    Server(Shard shard, NodeName node) {
      this.shard = shard;
      NettyEventLoop loop = shard.loop;
      publisher = new SchemaPublisher(loop, this);
      role = node.member() == 0 ? ServerRole.PRIMARY : ServerRole.REPLICA;
      loop.execute(this::scheduleHeartbeats);
      loop.listen(
          node,
          new ServiceRegistry()
              .add(TrackerMessage.PROTOCOL, () -> publisher.newConnectionHandler())
              .add(FullCatalog.PROTOCOL, () -> shard));
    }

    void restart() {
      publisher.close();
      publisher = new SchemaPublisher(shard.loop, this);
      scheduleHeartbeats();
    }

    /** Separate processes would not send their heartbeats in phase. */
    private void scheduleHeartbeats() {
      shard.loop.schedule(
          Duration.ofNanos(
              ThreadLocalRandom.current().nextLong(SchemaPublisher.HEARTBEAT_INTERVAL.toNanos())),
          publisher::start);
    }

    @Override
    public SchemaHistory getHistory() {
      return shard.history;
    }

    @Override
    public Optional<Boolean> containsPosition(LogPosition position) {
      return Optional.of(true);
    }

    @Override
    public Heartbeat getHeartbeat() {
      return new Heartbeat(
          1,
          role,
          shard.history.knownIndex() + 10_000_000,
          shard.history.schemaPosition().index(),
          0);
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
      callback.accept(role == ServerRole.PRIMARY);
    }
  }
}
