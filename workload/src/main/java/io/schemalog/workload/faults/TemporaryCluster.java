package io.schemalog.workload.faults;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster on free loopback ports, whose processes end with this object or with the JVM. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster processes;
  private final @Nullable PartitionableNetwork network;
  private final Thread shutdownHook = new Thread(this::destroy);
  private volatile boolean keepDirectory;

  private TemporaryCluster(LocalCluster processes, @Nullable PartitionableNetwork network) {
    this.network = network;
    this.processes = processes;
  }

  /** Creates the cluster in a new temporary directory, and returns once it serves. */
  public static TemporaryCluster start(
      int shardCount,
      int routerCount,
      Settings settings,
      boolean partitionable,
      List<String> jvmOptions)
      throws IOException {
    Path path = Files.createTempDirectory("schemalog-");
    ClusterDirectory directory =
        ClusterInitializer.create(path, FreePorts.createLayout(shardCount, routerCount, settings));
    TemporaryCluster cluster =
        new TemporaryCluster(
            new LocalCluster(directory).withJvmOptions(jvmOptions),
            partitionable ? new PartitionableNetwork(directory) : null);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    cluster.keepDirectory = true; // A failed start names a log file.
    cluster.processes.startAll();
    cluster.processes.waitUntilServing(START_TIMEOUT);
    cluster.keepDirectory = false;
    return cluster;
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  /** Returns null unless the cluster was started as partitionable. */
  public @Nullable PartitionableNetwork getNetwork() {
    return network;
  }

  /** Keeps the nodes' data and logs as evidence, and returns their directory. */
  public Path keepDirectory() {
    keepDirectory = true;
    return processes.getDirectory().path();
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    destroy();
    if (network != null) {
      network.close();
    }
  }

  private void destroy() {
    processes.killAll();
    if (!keepDirectory) {
      FileTrees.delete(processes.getDirectory().path());
    }
  }
}
