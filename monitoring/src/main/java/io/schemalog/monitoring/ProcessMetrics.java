package io.schemalog.monitoring;

import static java.util.Objects.requireNonNullElse;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.TrafficCounters;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;

/** The metrics that every node has: CPU, memory, its certificate and bytes by service. */
public final class ProcessMetrics {
  private ProcessMetrics() {}

  public static void register(
      MetricRegistry registry, ClusterDirectory directory, List<TrafficCounters> traffic) {
    registry.addGauge(
        "process_id",
        "Process id; servers packed into one process share it.",
        () -> ProcessHandle.current().pid());
    registry.addCounter(
        "process_cpu_seconds",
        "CPU time of the process.",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
                / 1e9);
    registry.addGauge(
        "heap_used_bytes",
        "Heap in use, garbage included.",
        () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
    registry.addGauge(
        "certificate_expiry_timestamp_seconds",
        "When the certificate that this node presents expires; 0 without TLS.",
        () ->
            requireNonNullElse(directory.findCertificateExpiry(), Instant.EPOCH).getEpochSecond());
    registry.addCounter(
        "sent_bytes",
        "Bytes of node messages sent, before TLS.",
        "service",
        () -> sumByService(traffic, TrafficCounters::getSentBytes));
    registry.addCounter(
        "sent_datagrams",
        "Datagrams sent whose first message was of this node.",
        () -> traffic.stream().mapToLong(TrafficCounters::getSentDatagramCount).sum());
    registry.addCounter(
        "received_bytes",
        "Bytes of node messages received, after TLS.",
        "service",
        () -> sumByService(traffic, TrafficCounters::getReceivedBytes));
  }

  private static Map<String, Long> sumByService(
      List<TrafficCounters> traffic, ToLongBiFunction<TrafficCounters, Service> counter) {
    Map<String, Long> totals = new TreeMap<>();
    for (Service service : Service.values()) {
      totals.put(
          service.name().toLowerCase(Locale.ROOT),
          traffic.stream().mapToLong(counters -> counter.applyAsLong(counters, service)).sum());
    }
    return totals;
  }
}
