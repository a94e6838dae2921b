package io.schemalog.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Builds the JVM command line of a node process. */
final class NodeCommand {
  static final String SERVER_MAIN = "io.schemalog.server.ServerMain";
  static final String BINLOG_MAIN = "io.schemalog.binlog.BinlogMain";
  static final String ROUTER_MAIN = "io.schemalog.router.RouterMain";

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED",
          // Lets Netty use Unsafe, which shortens start-up; see journal/feature-timings.md.
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.jfr.enabled=false",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "-Dorg.slf4j.simpleLogger.showShortLogName=true");

  private static final long YOUNG_GENERATION_BYTES = 8 << 20;

  /**
   * A machine runs many servers, each lightly loaded. These options keep each under 120 MB and
   * cheap to warm up; see journal/jvm-options.md.
   */
  private static final List<String> SERVER_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:+UseCompactObjectHeaders",
          "-Xms24m",
          // Only YoungGenerationSizer enlarges the young generation, whatever the old one's size.
          "-XX:NewSize=" + YOUNG_GENERATION_BYTES,
          "-XX:NewRatio=100000",
          // What survives two young collections is a stored row; see journal/server-allocation.md.
          "-XX:MaxTenuringThreshold=1",
          "-XX:CICompilerCount=2",
          // A server runs its write path a few times a second, so the default thresholds would
          // leave it in profiling code for minutes; see journal/cold-path.md.
          "-XX:Tier0InvokeNotifyFreqLog=5",
          "-XX:Tier2InvokeNotifyFreqLog=7",
          "-XX:Tier3InvocationThreshold=60",
          "-XX:Tier3InvokeNotifyFreqLog=7",
          "-XX:Tier4InvocationThreshold=300",
          "-XX:Tier4MinInvocationThreshold=100",
          "-XX:Tier4CompileThreshold=1000",
          // Less inlining halves C2's compile time and peak memory, for 4% slower code.
          "-XX:InlineSmallCode=1000",
          "-XX:FreqInlineSize=100",
          "-XX:MaxInlineLevel=9",
          "-XX:LoopUnrollLimit=0",
          // A failover takes branches that a replica never has. Compiling them too avoids 100
          // deoptimizations at that moment, for 5% more CPU and a quarter of the rate of scans; see
          // journal/failover-stalls.md and journal/overload-measurements.md.
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          // Without traps, compiled code would throw its exceptions without a stack trace.
          "-XX:-OmitStackTraceInFastThrow",
          // Each segment would round up to a huge page.
          "-XX:-SegmentedCodeCache",
          // Replay keeps C2 from every method that the short training run did not compile with it.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining",
          "-XX:TrimNativeHeapInterval=5000",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=20",
          "-XX:-ShrinkHeapInSteps");

  /**
   * Override {@link #SERVER_OPTIONS} in a server that follows MySQL. If it answers no queries, only
   * the code that runs for each row repays optimization; see journal/mysql-throughput.md.
   */
  private static final List<String> MYSQL_SERVER_OPTIONS =
      List.of(
          "-Xms40m",
          "-Xmn32m",
          "-XX:Tier3InvocationThreshold=200",
          "-XX:Tier3InvokeNotifyFreqLog=10",
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=50000",
          "-XX:Tier4CompileThreshold=300000",
          "-XX:Tier4BackEdgeThreshold=500000");

  /** The JVM's own thresholds, without which a write's path would not be optimized for minutes. */
  private static final List<String> EXECUTOR_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=5000",
          "-XX:Tier4MinInvocationThreshold=600",
          "-XX:Tier4CompileThreshold=15000");

  /**
   * A pause would stall every server of the process. So would the page faults of a growing heap,
   * which is therefore touched at start; see journal/packed-servers.md.
   */
  private static final List<String> PACKED_OPTIONS =
      List.of(
          "-XX:+UseZGC", "-XX:+UseCompactObjectHeaders", "-XX:+AlwaysPreTouch", "-XX:-ZUncommit");

  private static final long PACKED_INITIAL_HEAP_BYTES_PER_SERVER = 16 << 20;
  private static final long PACKED_PROCESS_HEAP_BYTES = 128 << 20;

  /**
   * Every query passes through a router, so its collector must not pause it. The serial collector
   * answers 8 to 24% more on a saturated core, with pauses of 10 ms and more. Select it through
   * SCHEMALOG_ROUTER_OPTIONS where only throughput counts; see journal/saturated-router.md.
   */
  private static final List<String> ROUTER_OPTIONS =
      List.of(
          "-XX:+UseZGC", "-XX:+UseCompactObjectHeaders", "-XX:+AlwaysPreTouch", "-XX:-ZUncommit");

  /**
   * Gives the compilers and ZGC's threads, which have Java priority 9, a higher nice value than the
   * query loops. The thread that runs pauses keeps 0. See journal/overload-measurements.md.
   */
  private static final List<String> BACKGROUND_PRIORITY_OPTIONS =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority9_To_OSPriority=7",
          "-XX:VMThreadPriority=0");

  /**
   * Compiles the branches that no query has taken yet, so that the first rollout does not discard
   * the optimized code of a busy router; see journal/one-machine-capacity.md.
   */
  private static final List<String> LARGE_ROUTER_OPTIONS =
      List.of(
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:-OmitStackTraceInFastThrow");

  /**
   * In a smaller heap ZGC gives 2 MiB to an array of as little as 256 KiB, which no budget can
   * foresee; see journal/router-memory.md.
   */
  private static final long MIN_ZGC_ROUTER_HEAP_BYTES = 256 << 20;

  private static final long SMALL_ROUTER_INITIAL_HEAP_BYTES = 64 << 20;

  /** What an idle process keeps, which no server's budget covers. */
  private static final long SERVER_PROCESS_HEAP_BYTES = 8 << 20;

  private static final long MYSQL_SERVER_PROCESS_HEAP_BYTES = 40 << 20;

  private NodeCommand() {}

  /** Returns the command for {@code nodes}: one router, or the servers that share a process. */
  static ProcessBuilder createBuilder(
      ClusterDirectory directory, List<NodeName> nodes, String classPath, List<String> jvmOptions) {
    boolean isServer = nodes.getFirst().isServer();
    Settings settings = directory.config().settings();
    List<String> command = new ArrayList<>();
    command.add(JavaCommand.EXECUTABLE);
    command.addAll(COMMON_OPTIONS);
    command.addAll(jvmOptions);
    String extraOptions =
        System.getenv()
            .getOrDefault(isServer ? "SCHEMALOG_SERVER_OPTIONS" : "SCHEMALOG_ROUTER_OPTIONS", "");
    command.addAll(
        isServer
            ? getServerOptions(directory.config(), nodes.size(), extraOptions)
            : getRouterOptions(directory.config()));
    if (!extraOptions.isBlank()) {
      command.addAll(List.of(extraOptions.strip().split("\\s+", -1)));
    }
    String serverMain = directory.config().findMysql() == null ? SERVER_MAIN : BINLOG_MAIN;
    command.add(isServer ? serverMain : ROUTER_MAIN);
    command.add(directory.path().toString());
    nodes.forEach(node -> command.add(node.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    // In the environment, so that the command line stays short enough for ProcessHandle to report.
    builder.environment().put("CLASSPATH", classPath);
    if (isServer && !settings.isPacked()) {
      builder.environment().put("MALLOC_ARENA_MAX", "1");
    }
    return builder;
  }

  static List<String> getServerOptions(ClusterConfig config, int serverCount, String extraOptions) {
    Settings settings = config.settings();
    long heapBytes = serverCount * settings.get(Settings.SERVER_HEAP);
    List<String> options = new ArrayList<>();
    if (settings.isPacked()) {
      long initialBytes =
          serverCount * PACKED_INITIAL_HEAP_BYTES_PER_SERVER + PACKED_PROCESS_HEAP_BYTES;
      options.addAll(PACKED_OPTIONS);
      options.add("-Xms" + initialBytes);
      options.add("-XX:SoftMaxHeapSize=" + initialBytes);
      // The servers' budgets assume compressed references, which ZGC lacks.
      long limitBytes = heapBytes * 3 / 2 + PACKED_PROCESS_HEAP_BYTES;
      long machineBytes =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
      options.add("-Xmx" + Math.max(initialBytes, Math.min(limitBytes, machineBytes)));
    } else {
      options.addAll(SERVER_OPTIONS);
      if (config.findMysql() == null) {
        // The old generation cannot use this space, and a user's heap limit does not allow for it.
        long maxYoungBytes =
            extraOptions.contains("-Xmx") || extraOptions.contains("-XX:MaxHeapSize")
                ? YOUNG_GENERATION_BYTES
                : Math.clamp(heapBytes / 8, YOUNG_GENERATION_BYTES, 128 << 20);
        options.add("-XX:MaxNewSize=" + maxYoungBytes);
        options.add("-Xmx" + (heapBytes + maxYoungBytes + SERVER_PROCESS_HEAP_BYTES));
      } else {
        options.addAll(MYSQL_SERVER_OPTIONS);
        options.addAll(config.executesInServers() ? EXECUTOR_OPTIONS : List.of());
        options.add("-Xmx" + (heapBytes + MYSQL_SERVER_PROCESS_HEAP_BYTES));
      }
      if ("Linux".equals(System.getProperty("os.name"))) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    return options;
  }

  private static List<String> getRouterOptions(ClusterConfig config) {
    long heapBytes = config.settings().get(Settings.ROUTER_HEAP);
    if (heapBytes < MIN_ZGC_ROUTER_HEAP_BYTES) {
      return List.of("-XX:+UseSerialGC", "-Xmn8m", "-Xmx" + heapBytes);
    }
    List<String> options = new ArrayList<>(ROUTER_OPTIONS);
    options.add("-Xmx" + heapBytes);
    if ("Linux".equals(System.getProperty("os.name"))) {
      options.addAll(BACKGROUND_PRIORITY_OPTIONS);
    }
    // ZGC otherwise fills the whole heap before it collects. In a quarter of it, a large cluster's
    // connections or executors' pins would leave so little that it never stopped collecting.
    boolean isLarge = config.hasManyShards();
    long softLimitBytes = heapBytes / (isLarge || config.findMysql() != null ? 2 : 4);
    options.add("-XX:SoftMaxHeapSize=" + softLimitBytes);
    // A query loop that enlarges the heap waits for the kernel, and in a VM also for its host.
    options.add("-Xms" + (isLarge ? softLimitBytes : SMALL_ROUTER_INITIAL_HEAP_BYTES));
    if (isLarge) {
      options.addAll(LARGE_ROUTER_OPTIONS);
    }
    return options;
  }
}
