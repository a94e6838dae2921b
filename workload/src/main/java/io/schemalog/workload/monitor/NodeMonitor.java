package io.schemalog.workload.monitor;

import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.result.Measurements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Samples the CPU time and PSS of the nodes that run on this machine, from outside, so that a
 * killed process still counts. Their own counters are read only at the start and the end.
 */
public final class NodeMonitor {
  private static final Duration CPU_INTERVAL = Duration.ofSeconds(1);
  private static final Path PROC_DIRECTORY = Path.of("/proc");

  /** A server with this lag at the start and at the end is also reported as a lagging replica. */
  private static final double MIN_REPORTED_LAG_SECONDS = 10;

  private final LocalCluster cluster;
  private final MetricScraper scraper;
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final Measurements measurements = new Measurements();

  public NodeMonitor(ClusterDirectory directory) {
    this.cluster = new LocalCluster(directory);
    this.scraper = new MetricScraper(directory);
  }

  /** Blocks until {@code end}, and returns what the nodes used from {@code start}. */
  public Measurements measure(Instant start, Instant end) {
    // A node's first scrape loads classes, which must not fall into the measurement.
    scrapeCounters();
    Futures.sleep(Duration.between(Instant.now(), start));
    Map<NodeName, Map<String, Double>> initialCounters = scrapeCounters();
    sampleCpuMillis();
    MachineSample initialSample = MachineSample.read(PROC_DIRECTORY);
    Instant measuredFrom = Instant.now();
    Map<String, Long> cpuMillisByRole = new TreeMap<>();
    while (Instant.now().isBefore(end)) {
      Futures.sleep(Collections.min(List.of(CPU_INTERVAL, Duration.between(Instant.now(), end))));
      sampleCpuMillis().forEach((role, millis) -> cpuMillisByRole.merge(role, millis, Long::sum));
    }
    long elapsedMillis = Math.max(1, Duration.between(measuredFrom, Instant.now()).toMillis());
    cpuMillisByRole.forEach((role, millis) ->
        measurements.addToCounter(role + ": busy millicores", millis * 1000 / elapsedMillis));
    MachineSample.read(PROC_DIRECTORY).recordIncreaseSince(initialSample, findHost(), measurements);
    findProcesses().forEach((node, process) -> recordMemory(node, process.pid()));
    scrapeCounters()
        .forEach((node, counters) ->
            recordIncreases(node, initialCounters.getOrDefault(node, Map.of()), counters));
    recordObservations(start);
    return measurements;
  }

  private String findHost() {
    return findProcesses().keySet().stream()
        .findFirst()
        .map(node -> cluster.getDirectory().config().getNode(node).address().host())
        .orElse("this machine");
  }

  private void recordObservations(Instant start) {
    for (NodeConfig node : cluster.getDirectory().config().nodes()) {
      if (cluster.findProcess(node.name()).isEmpty()) {
        continue;
      }
      try {
        scraper
            .readObservations(node.name())
            .filter(observation -> observation.epochMillis() >= start.toEpochMilli())
            .forEach(measurements::addObservation);
      } catch (UncheckedIOException exception) {
        measurements.addWarning(
            "the schema timestamps of " + node.name() + " are missing: " + exception.getCause());
      }
    }
  }

  /** Returns one node of each process, since packed servers share one. */
  private Map<NodeName, ProcessHandle> findProcesses() {
    Map<NodeName, ProcessHandle> processes = new TreeMap<>();
    Set<ProcessHandle> seen = new HashSet<>();
    for (NodeConfig node : cluster.getDirectory().config().nodes()) {
      cluster
          .findProcess(node.name())
          .filter(seen::add)
          .ifPresent(process -> processes.put(node.name(), process));
    }
    return processes;
  }

  /** Returns each role's CPU time since the previous call. */
  private Map<String, Long> sampleCpuMillis() {
    Map<String, Long> millisByRole = new HashMap<>();
    findProcesses()
        .forEach((node, process) ->
            process
                .info()
                .totalCpuDuration()
                .ifPresent(total -> {
                  Duration previous =
                      Objects.requireNonNullElse(
                          cpuTimesByPid.put(process.pid(), total), Duration.ZERO);
                  millisByRole.merge(getRole(node), total.minus(previous).toMillis(), Long::sum);
                }));
    return millisByRole;
  }

  private void recordMemory(NodeName node, long pid) {
    try (Stream<String> lines = Files.lines(PROC_DIRECTORY.resolve(pid + "/smaps_rollup"))) {
      lines
          .filter(line -> line.startsWith("Pss:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .forEach(kibibytes ->
              measurements
                  .getHistogram(getRole(node) + ": final PSS (MB, not ms)")
                  .recordValue(kibibytes * 1024 / 1000));
    } catch (IOException | UncheckedIOException exception) {
      measurements.addWarning("the PSS of " + node + " is missing: " + exception);
    }
  }

  private Map<NodeName, Map<String, Double>> scrapeCounters() {
    Map<NodeName, Map<String, Double>> counters = new TreeMap<>();
    Set<ProcessHandle> scrapedProcesses = new HashSet<>();
    for (NodeConfig config : cluster.getDirectory().config().nodes()) {
      NodeName node = config.name();
      ProcessHandle process = cluster.findProcess(node).orElse(null);
      if (process == null) {
        continue;
      }
      try {
        Map<String, Double> values = new HashMap<>(scraper.readCounters(node));
        if (!scrapedProcesses.add(process)) {
          // Every server of a packed process reports that process's counters.
          values.keySet().removeIf(name -> name.startsWith("process_") && name.endsWith("_total"));
        }
        counters.put(node, values);
      } catch (UncheckedIOException exception) {
        measurements.addWarning("the metrics of " + node + " are missing: " + exception.getCause());
      }
    }
    return counters;
  }

  private void recordIncreases(
      NodeName node, Map<String, Double> before, Map<String, Double> after) {
    boolean restarted =
        !Objects.equals(before.get(MetricScraper.PROCESS_ID), after.get(MetricScraper.PROCESS_ID));
    double lagSeconds =
        Math.min(
            before.getOrDefault(MetricScraper.LAG_SECONDS, 0.0),
            after.getOrDefault(MetricScraper.LAG_SECONDS, 0.0));
    boolean isLagging = lagSeconds >= MIN_REPORTED_LAG_SECONDS;
    if (isLagging) {
      measurements.getHistogram("lagging replicas: lag").recordValue(Math.round(lagSeconds * 1e6));
    }
    after.forEach((name, value) -> {
      double initialValue = before.getOrDefault(name, 0.0);
      // A packed server restarts without its process.
      long increase = Math.round(restarted || value < initialValue ? value : value - initialValue);
      if (increase != 0 && name.contains("_total")) {
        measurements.addToCounter(getRole(node) + ": " + name, increase);
        if (isLagging && name.startsWith("server_responses_total")) {
          measurements.addToCounter("lagging replicas: " + name, increase);
        }
      }
    });
  }

  private static String getRole(NodeName node) {
    return node.isServer() ? "servers" : "routers";
  }
}
