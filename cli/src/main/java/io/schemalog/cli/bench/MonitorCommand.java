package io.schemalog.cli.bench;

import io.schemalog.cli.ClusterOption;
import io.schemalog.workload.monitor.NodeMonitor;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Measures this machine's nodes. */
@Command(
    name = "monitor",
    description = "Measures the CPU, PSS and counters of the nodes on this machine.",
    footer = "%nExample:%n  schemalog bench monitor --duration 20m --output nodes.json")
final class MonitorCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private MeasurementOptions measurement = new MeasurementOptions();

  @Override
  public Integer call() throws IOException {
    measurement.checkOutput();
    return measurement.publish(
        new NodeMonitor(cluster.open())
            .measure(measurement.resolveMeasurementStart(), measurement.resolveEnd()));
  }
}
