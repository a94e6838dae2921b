package io.schemalog.launcher;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the JVM command line of a node process. */
final class NodeCommand {
  static final String SERVER_MAIN = "io.schemalog.server.ServerMain";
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

  /**
   * A machine runs many servers, each lightly loaded. These options keep each near 120 MB and cheap
   * to warm up, at up to 40% more CPU than a server that the optimizing compiler has finished with;
   * see journal/jvm-options.md.
   */
  private static final List<String> SERVER_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms24m",
          "-Xmn8m",
          // What survives two young collections is a stored row; see journal/server-allocation.md.
          "-XX:MaxTenuringThreshold=1",
          "-XX:TieredStopAtLevel=1",
          "-XX:TrimNativeHeapInterval=5000",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=20",
          "-XX:-ShrinkHeapInSteps");

  /** Every query passes through a router, so its collector must not pause it. */
  private static final List<String> ROUTER_OPTIONS =
      List.of("-XX:+UseZGC", "-Xms64m", "-XX:-ZUncommit");

  private NodeCommand() {}

  /** Returns the command for {@code nodes}: one router, or the servers that share a process. */
  static ProcessBuilder createBuilder(
      ClusterDirectory directory, List<NodeName> nodes, String classPath, List<String> aotOptions) {
    boolean isServer = nodes.getFirst().isServer();
    Settings settings = directory.config().settings();
    List<String> command = new ArrayList<>();
    command.add(JavaCommand.EXECUTABLE);
    command.addAll(COMMON_OPTIONS);
    command.addAll(aotOptions);
    command.addAll(isServer ? SERVER_OPTIONS : ROUTER_OPTIONS);
    long heapBytes =
        nodes.size() * settings.get(isServer ? Settings.SERVER_HEAP : Settings.ROUTER_HEAP);
    command.add("-Xmx" + heapBytes);
    if (!isServer) {
      // ZGC otherwise fills the whole heap before it collects.
      command.add("-XX:SoftMaxHeapSize=" + heapBytes / 4);
    }
    String extraOptions =
        System.getenv(isServer ? "SCHEMALOG_SERVER_OPTIONS" : "SCHEMALOG_ROUTER_OPTIONS");
    if (extraOptions != null && !extraOptions.isBlank()) {
      command.addAll(List.of(extraOptions.strip().split("\\s+", -1)));
    }
    command.add(isServer ? SERVER_MAIN : ROUTER_MAIN);
    command.add(directory.path().toString());
    nodes.forEach(node -> command.add(node.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    // In the environment, so that the command line stays short enough for ProcessHandle to report.
    builder.environment().put("CLASSPATH", removeBouncyCastle(classPath));
    if (isServer) {
      builder.environment().put("MALLOC_ARENA_MAX", "1");
    }
    return builder;
  }

  /**
   * Only the launcher needs it, and Netty would spend over a second of CPU loading it to read a
   * key.
   */
  private static String removeBouncyCastle(String classPath) {
    return Stream.of(classPath.split(File.pathSeparator, -1))
        .filter(entry -> !entry.contains("-jdk18on-"))
        .collect(Collectors.joining(File.pathSeparator));
  }
}
