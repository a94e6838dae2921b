package io.schemalog.acceptance.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.load.ViewPoller;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Temporary MySQL shards under load, and a cluster that follows them. It records what consumers and
 * routers see, and at the end compares that with MySQL. Its processes end with it or with the JVM.
 */
final class MysqlRun implements AutoCloseable {
  private static final int ROUTER_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** {@code counts} says what was checked. */
  public record Result(Map<String, Long> counts, List<String> violations) {}

  private record Reader(
      int shard, boolean isFromSnapshot, MirrorConsumer consumer, Future<?> task) {}

  private final Path directory;
  private final Thread shutdownHook = new Thread(this::killProcesses);
  private final List<ReplicaSet> shards = new CopyOnWriteArrayList<>();
  private final List<ShardWriter> writers = new ArrayList<>();
  private final List<Reader> readers = new CopyOnWriteArrayList<>();
  private final List<ViewPoller> pollers = new ArrayList<>();
  private final Queue<ShardViewSample> views = new ConcurrentLinkedQueue<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final long epochNanos =
      System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  private volatile @Nullable LocalCluster nodes;
  private @Nullable NettyEventLoop loop;
  private @Nullable ControlClient control;
  private volatile boolean isFinishing;

  /** Starts nothing. {@code directory} must be empty. */
  public MysqlRun(Path directory) {
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns once every shard is followed, written and read by a consumer. */
  public void start(int shardCount, SplittableRandom random)
      throws IOException, InterruptedException, SQLException {
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new ReplicaSet(directory));
      shards.getLast().start(ClusterDirectory.DATABASE);
      writers.add(new ShardWriter(shards.getLast()));
    }
    MysqlSources sources =
        new MysqlSources(
            ClusterDirectory.DATABASE,
            ReplicaSet.USER,
            shards.stream()
                .map(shard ->
                    new MysqlSources.Shard(shard.getAddresses(), ClusterDirectory.DATABASE))
                .toList());
    ClusterDirectory cluster =
        ClusterInitializer.create(
            directory.resolve("cluster"),
            FreePorts.createLayout(shardCount, ROUTER_COUNT, Settings.DEFAULTS),
            new MysqlFile.Content(
                sources, ReplicaSet.PASSWORD, null, MysqlSslMode.VERIFY_IDENTITY));
    nodes = new LocalCluster(cluster);
    getNodes().startAll();
    getNodes().waitUntilServing(TIMEOUT);
    loop = NettyEventLoop.start(cluster, Credential.ADMIN, "checker");
    control = new ControlClient(loop);
    for (int shard = 0; shard < shardCount; shard++) {
      waitUntilSaved(shard);
      writers.get(shard).start(random);
      startConsumer(shard, /* isFromSnapshot= */ false, () -> false);
    }
    for (int router = 0; router < ROUTER_COUNT; router++) {
      pollers.add(
          new ViewPoller(
              loop.getThread(),
              MysqlEndpoint.ofRouter(cluster, NodeName.router(router)),
              router,
              POLL_INTERVAL,
              views::add));
    }
  }

  public ReplicaSet getShard(int shard) {
    return shards.get(shard);
  }

  public LocalCluster getNodes() {
    return requireNonNull(nodes);
  }

  public ControlClient getControl() {
    return requireNonNull(control);
  }

  public void changeSchema(int shard, SplittableRandom random) throws SQLException {
    writers.get(shard).changeSchema(random);
  }

  /** Starts a consumer. Once {@code isStopped}, it stays down until {@link #finish} resumes it. */
  public void startConsumer(int shard, boolean isFromSnapshot, BooleanSupplier isStopped) {
    ReaderOptions options =
        new ReaderOptions("mirror-" + shard + "-" + readers.size())
            .shards(List.of(shard))
            .from(isFromSnapshot ? new StartPoint.Snapshot(false) : new StartPoint.Earliest());
    MirrorConsumer consumer =
        new MirrorConsumer(getNodes().getDirectory().path(), options, createReporter(shard));
    Future<?> task =
        CompletableFuture.runAsync(
            () -> consumer.readUntil(() -> isFinishing || isStopped.getAsBoolean()),
            Thread.ofPlatform().daemon()::start);
    readers.add(new Reader(shard, isFromSnapshot, consumer, task));
  }

  /** Waits until the shard's log has all that its primary has executed by now. */
  public void waitUntilSaved(int shard) throws SQLException {
    GtidSet executed = ReplicaSet.queryExecutedSet(getShard(shard).getPrimary());
    waitForStatus(
        shard,
        status ->
            status.state() == SourceStatus.State.FOLLOWING
                && GtidSet.parse(status.savedGtids()).containsAll(executed));
  }

  public SourceStatus waitForStatus(int shard, Predicate<SourceStatus> condition) {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (true) {
      SourceStatus status =
          getControl()
              .callLeader(shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
              .status();
      if (condition.test(status)) {
        return status;
      } else if (deadline.hasPassed()) {
        throw new IllegalStateException("shard " + shard + " timed out at " + status);
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  /** Ends the load, lets every consumer catch up, and checks everything. */
  public Result finish() throws SQLException {
    writers.forEach(ShardWriter::close);
    for (int shard = 0; shard < shards.size(); shard++) {
      waitUntilSaved(shard);
    }
    isFinishing = true;
    pollers.forEach(ViewPoller::close);
    Map<String, Long> counts = new LinkedHashMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      checkShard(shard, counts);
    }
    return new Result(counts, List.copyOf(violations));
  }

  @Override
  public void close() {
    isFinishing = true;
    pollers.forEach(ViewPoller::close);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    killProcesses();
    writers.forEach(ShardWriter::close);
    if (loop != null) {
      loop.close();
    }
  }

  private void checkShard(int shard, Map<String, Long> counts) throws SQLException {
    List<LoggedTransaction> logged = LoggedTransaction.readBinaryLog(getShard(shard).getPrimary());
    List<HistoryItem> history = new ArrayList<>();
    HistoryPages.forEachItem(getControl(), shard, null, null, history::add);
    ShardRecord record =
        new ShardRecord(
            logged.subList(1, logged.size()),
            history,
            views.stream().filter(view -> view.shard() == shard && view.schemaIndex() > 0).toList(),
            epochNanos);
    Consumer<String> reporter = createReporter(shard);
    record.checkHistory(reporter);
    record.checkViews(reporter);
    counts.merge("transactions in MySQL", (long) record.logged().size(), Long::sum);
    counts.merge("schema changes checked", history.size() - 1L, Long::sum);
    counts.merge("router views checked", (long) record.views().size(), Long::sum);
    Map<String, Map<String, String>> rows = writers.get(shard).readRows();
    for (Reader reader : readers) {
      if (reader.shard() == shard) {
        Futures.await(reader.task());
        reader.consumer().catchUp();
        record.checkStream(reader.consumer().getTransactions(), reader.isFromSnapshot(), reporter);
        if (!reader.consumer().getRows().equals(rows)) {
          reporter.accept("a consumer's mirror differs from the table");
        }
        counts.merge("row events checked", reader.consumer().getRowCount(), Long::sum);
        counts.merge("mirrors compared with MySQL", 1L, Long::sum);
      }
    }
  }

  private Consumer<String> createReporter(int shard) {
    return violation -> violations.add("shard " + shard + ": " + violation);
  }

  private void killProcesses() {
    shards.forEach(ReplicaSet::close);
    if (nodes != null) {
      nodes.killAll();
    }
  }
}
