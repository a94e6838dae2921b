package io.schemalog.cli.bench;

import io.schemalog.cli.ClusterOption;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.stream.StartPoint;
import io.schemalog.workload.consume.LagConsumer;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs checking stream consumers. */
@Command(
    name = "consume",
    description =
        "Runs consumers of all shards, checks every event and prints their lag. Exits with 1 on a violation.",
    footer =
        "%nExample:%n  schemalog bench consume --consumers 2 --duration 20m --output consumers.json")
final class ConsumeCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private MeasurementOptions measurement = new MeasurementOptions();

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "Consumers in this process, each with its own connections (default: 1).")
  private int consumerCount = 1;

  @Option(
      names = "--behind",
      paramLabel = "DURATION",
      description = "Starts this far in the past, to catch up (default: 0s).")
  private Duration behind = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    if (consumerCount < 1) {
      throw new IllegalArgumentException("--consumers must be at least 1");
    }
    measurement.checkOutput();
    ClusterDirectory directory = cluster.open();
    Instant measurementStart = measurement.resolveMeasurementStart();
    StartPoint start =
        new StartPoint.Time(Instant.ofEpochMilli(System.currentTimeMillis()).minus(behind));
    Measurements total = new Measurements();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, consumerCount)
          .mapToObj(index -> "bench-" + ProcessHandle.current().pid() + "-" + index)
          .map(name ->
              executor.submit(() ->
                  LagConsumer.consume(
                      directory, name, start, measurementStart, measurement.resolveEnd())))
          .toList()
          .forEach(result -> total.addAll(Futures.await(result)));
    }
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            cpuTime -> total.addToCounter(Metric.CONSUMER_CPU_MICROS, cpuTime.toNanos() / 1000));
    return measurement.publish(total);
  }
}
