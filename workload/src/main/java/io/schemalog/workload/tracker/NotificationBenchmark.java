package io.schemalog.workload.tracker;

import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.tracker.SchemaPublisher;
import io.schemalog.workload.tracker.Worker.Step;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Measures cold start, heartbeats, rollouts, reconnection and a migration with real publishers and
 * subscribers over sockets, on one machine or several. Nodes are packed into as few processes as a
 * limit of 20,000 open files allows, except the first router, which is measured in a process of its
 * own.
 */
public final class NotificationBenchmark {
  private static final int MAX_CONNECTIONS_PER_PROCESS = 13_000;
  private static final int MAX_SHARDS_PER_PROCESS = 64;
  private static final int SHARDS_PER_ADDRESS = 64;
  private static final long START_DELAY_MICROS = 500_000;
  private static final Duration IDLE_DURATION = SchemaPublisher.HEARTBEAT_INTERVAL.multipliedBy(2);

  /**
   * The size and schedule of a run.
   *
   * @param migratedTableCount the tables that the last step changes on every shard; 0 skips it
   */
  public record Options(
      int shardCount,
      int routerCount,
      int tableCount,
      int shapeCount,
      NotificationDesign design,
      int rolloutCount,
      Duration rolloutDuration,
      int migratedTableCount,
      int basePort) {
    public Options {
      if (shardCount < 1
          || routerCount < 1
          || tableCount < 1
          || shapeCount < 1
          || migratedTableCount > tableCount) {
        throw new IllegalArgumentException(
            "counts must be positive, and at most " + tableCount + " tables can be migrated");
      }
    }
  }

  private final Options options;
  private final PrintStream output;
  private final SyntheticSchema schema;
  private final List<WorkerProcess> servers = new ArrayList<>();
  private final List<WorkerProcess> routers = new ArrayList<>();
  private SchemaHistory expectedHistory;
  private @Nullable MachineShare share;
  private int stepNumber;
  private int rolloutNumber;

  public NotificationBenchmark(Options options, PrintStream output) {
    this.options = options;
    this.output = output;
    this.schema = new SyntheticSchema(options.tableCount(), options.shapeCount());
    this.expectedHistory = schema.createHistory();
  }

  /** Runs all nodes on this machine, in a temporary cluster directory. */
  public void runLocally(Settings settings) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("schemalog-notification");
    try {
      // Several loopback addresses keep the range of ports small.
      List<String> hosts =
          IntStream.rangeClosed(1, Math.max(3, options.shardCount() / SHARDS_PER_ADDRESS))
              .mapToObj(number -> "127.0.1." + number)
              .toList();
      run(
          ClusterInitializer.create(
              directory,
              new ClusterLayout(
                  options.shardCount(),
                  options.routerCount(),
                  hosts,
                  options.basePort(),
                  settings)));
    } finally {
      FileTrees.delete(directory);
    }
  }

  /** Runs one machine's nodes. The figures cover that machine's routers. */
  public void runShare(MachineShare machine) throws IOException, InterruptedException {
    share = machine;
    run(machine.cluster());
  }

  /** Returns the nodes on {@code host}, or all if it is empty. */
  static List<NodeName> selectNodes(List<NodeConfig> nodes, String host) {
    return nodes.stream()
        .filter(node -> host.isEmpty() || node.address().host().equals(host))
        .map(NodeConfig::name)
        .toList();
  }

  private void run(ClusterDirectory cluster) throws IOException, InterruptedException {
    try {
      List<NodeName> localServers = selectNodes(cluster.config().servers(), getHost());
      List<NodeName> localRouters = selectNodes(cluster.config().routers(), getHost());
      startServers(cluster, localServers);
      measureColdStart(cluster, localRouters);
      measureRollout("warm-up, half the shards", 1, options.rolloutDuration().dividedBy(2), false);
      measureIdle(localRouters.size(), localServers.size());
      for (int count = 0; count < options.rolloutCount(); count++) {
        measureRollout("rollout", 1, options.rolloutDuration(), false);
      }
      if (options.design() != NotificationDesign.RESEND_EVERYTHING) {
        measureRollout("reconnection", 1, Duration.ZERO, true);
        if (options.migratedTableCount() > 0) {
          measureRollout(
              "migration of " + options.migratedTableCount() + " tables",
              options.migratedTableCount(),
              options.rolloutDuration(),
              false);
          printHeap();
        }
      }
      // Other machines' routers still need these servers.
      awaitStep();
    } finally {
      routers.forEach(WorkerProcess::close);
      servers.forEach(WorkerProcess::close);
    }
  }

  private String getHost() {
    return share == null ? "" : share.host();
  }

  /** Returns the start of the next step in epoch microseconds, once it is due. */
  private long awaitStep() throws InterruptedException {
    return share == null ? ProcessGauges.getEpochMicros() : share.awaitStep(stepNumber++);
  }

  private void startServers(ClusterDirectory cluster, List<NodeName> nodes) throws IOException {
    int membersPerShard = share == null ? NodeName.MEMBER_COUNT : 1;
    startWorkers(
        servers,
        "servers",
        cluster,
        nodes,
        Math.clamp(
            MAX_CONNECTIONS_PER_PROCESS / (membersPerShard * options.routerCount()),
            1,
            MAX_SHARDS_PER_PROCESS));
    // Routers start in the middle of a rollout. Its remainder is the warm-up.
    RolloutSchedule firstHalf =
        new RolloutSchedule(
            0, 1, 0, options.shardCount() / 2, 0, 0, false, expectedHistory.catalog().hash());
    for (WorkerProcess server : servers) {
      server.begin(Step.ROLL_OUT, firstHalf.toNumbers());
    }
    awaitResults(servers);
    readCounters(servers);

    ByteWriter catalog = new ByteWriter();
    FullCatalog.PROTOCOL
        .codec()
        .encode(new FullCatalog(expectedHistory.catalog().toSortedMap()), catalog);
    print(
        "%d shards, %d routers, %d tables in %d shapes, %s; one catalog with every table's definition is %,d bytes",
        options.shardCount(),
        options.routerCount(),
        options.tableCount(),
        options.shapeCount(),
        options.design(),
        catalog.size());
  }

  private void measureColdStart(ClusterDirectory cluster, List<NodeName> nodes)
      throws IOException, InterruptedException {
    long startMicros = awaitStep();
    List<long[]> servingTimes = startWorkers(routers, "routers", cluster, nodes.subList(0, 1), 1);
    printTraffic("cold start of one router, JVM included", startMicros);
    printServingTime(servingTimes, startMicros);
    printHeap();
    startMicros = awaitStep();
    servingTimes =
        startWorkers(
            routers,
            "routers",
            cluster,
            nodes.subList(1, nodes.size()),
            Math.max(
                1, MAX_CONNECTIONS_PER_PROCESS / (NodeName.MEMBER_COUNT * options.shardCount())));
    printTraffic("cold start of " + (nodes.size() - 1) + " more routers at once", startMicros);
    printServingTime(servingTimes, startMicros);
    print("%d server processes, %d router processes", servers.size(), routers.size());
  }

  private void measureIdle(int routerCount, int serverCount)
      throws IOException, InterruptedException {
    long startMicros = ProcessGauges.getEpochMicros();
    Thread.sleep(IDLE_DURATION);
    long[] routerCounters = readCounters(routers);
    double micros = ProcessGauges.getEpochMicros() - startMicros;
    print(
        "idle: heartbeats %.1f KB/s a router; %.3f cores a router, %.4f cores a server",
        Counter.HEARTBEAT_BYTES.get(routerCounters) * 1000 / micros / routerCount,
        Counter.CPU_MICROS.get(routerCounters) / micros / routerCount,
        Counter.CPU_MICROS.get(readCounters(servers)) / micros / serverCount);
  }

  private void measureRollout(String label, int tableCount, Duration duration, boolean disconnects)
      throws IOException, InterruptedException {
    expectedHistory =
        SyntheticSchema.addColumns(
            expectedHistory, 0, 0, tableCount, RolloutSchedule.getColumnName(rolloutNumber));
    int firstShard = rolloutNumber == 0 ? options.shardCount() / 2 : 0;
    int shardCount = options.shardCount() - firstShard;
    RolloutSchedule rollout =
        new RolloutSchedule(
            rolloutNumber++,
            tableCount,
            firstShard,
            options.shardCount(),
            awaitStep() + START_DELAY_MICROS,
            TimeUnit.MICROSECONDS.convert(duration) / shardCount,
            disconnects,
            expectedHistory.catalog().hash());
    for (WorkerProcess worker : Stream.concat(routers.stream(), servers.stream()).toList()) {
      worker.begin(Step.ROLL_OUT, rollout.toNumbers());
    }
    long[] delays = new long[shardCount];
    LongStream.Builder probes = LongStream.builder();
    for (long[] result : awaitResults(routers)) {
      Arrays.setAll(delays, shard -> Math.max(delays[shard], result[shard]));
      Arrays.stream(result, delays.length, result.length).forEach(probes);
    }
    awaitResults(servers);
    printTraffic(label, rollout.startMicros());
    printPercentiles("visible on all routers", delays);
    printPercentiles("round-trip probe", probes.build().toArray());
  }

  private List<long[]> startWorkers(
      List<WorkerProcess> workers,
      String role,
      ClusterDirectory cluster,
      List<NodeName> nodes,
      int numbersPerProcess)
      throws IOException {
    int firstWorker = workers.size();
    long[] numbers = nodes.stream().mapToLong(NodeName::number).distinct().toArray();
    for (int offset = 0; offset < numbers.length; offset += numbersPerProcess) {
      workers.add(new WorkerProcess(role, cluster.path(), options.design(), schema, getHost()));
      workers
          .getLast()
          .begin(
              Step.START,
              Arrays.copyOfRange(
                  numbers, offset, Math.min(offset + numbersPerProcess, numbers.length)));
    }
    return awaitResults(workers.subList(firstWorker, workers.size()));
  }

  private void printTraffic(String label, long startMicros) throws IOException {
    double seconds = (ProcessGauges.getEpochMicros() - startMicros) / 1e6;
    long[] counters = readCounters(routers);
    print(
        "%s: %.2f s, %,d bytes in %,d messages, %,d definitions; CPU %.1f s in routers, %.1f s in servers",
        label,
        seconds,
        Counter.NOTIFICATION_BYTES.get(counters),
        Counter.NOTIFICATION_MESSAGES.get(counters),
        Counter.DEFINITIONS.get(counters),
        Counter.CPU_MICROS.get(counters) / 1e6,
        Counter.CPU_MICROS.get(readCounters(servers)) / 1e6);
  }

  private void printServingTime(List<long[]> epochMicros, long startMicros) {
    printPercentiles(
        "a view and a primary for every shard",
        epochMicros.stream().mapToLong(result -> result[0] - startMicros).toArray());
  }

  private void printHeap() throws IOException {
    routers.getFirst().begin(Step.MEASURE_HEAP);
    print("  whole live heap of one router: %.1f MB", routers.getFirst().awaitResult()[0] / 1e6);
  }

  private void printPercentiles(String label, long[] micros) {
    if (micros.length > 0) {
      Histogram histogram = new Histogram(3);
      Arrays.stream(micros).forEach(value -> histogram.recordValue(Math.max(0, value)));
      print(
          "  %s: p50 %.1f ms, p99 %.1f ms, max %.1f ms",
          label,
          histogram.getValueAtPercentile(50) / 1e3,
          histogram.getValueAtPercentile(99) / 1e3,
          histogram.getMaxValue() / 1e3);
    }
  }

  private static long[] readCounters(List<WorkerProcess> workers) throws IOException {
    for (WorkerProcess worker : workers) {
      worker.begin(Step.READ_COUNTERS);
    }
    long[] totals = new long[Counter.values().length];
    for (long[] result : awaitResults(workers)) {
      Arrays.setAll(totals, index -> totals[index] + result[index]);
    }
    return totals;
  }

  private static List<long[]> awaitResults(List<WorkerProcess> workers) throws IOException {
    List<long[]> results = new ArrayList<>();
    for (WorkerProcess worker : workers) {
      results.add(worker.awaitResult());
    }
    return results;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void print(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
  }
}
