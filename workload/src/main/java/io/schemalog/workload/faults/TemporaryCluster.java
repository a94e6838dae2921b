package io.schemalog.workload.faults;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.mysql.MysqlFleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster on free loopback ports, whose processes end with this object or with the JVM. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** A parallel applier takes 60 s to stop if its receiver has stopped inside a transaction. */
  private static final String SERIAL_APPLIER_OPTION = "--replica-parallel-workers=0";

  private final LocalCluster processes;
  private final @Nullable PartitionableNetwork network;
  private final @Nullable MysqlFleet fleet;
  private final Thread shutdownHook = new Thread(this::destroy);
  private volatile boolean keepDirectory;

  private TemporaryCluster(
      LocalCluster processes, @Nullable PartitionableNetwork network, @Nullable MysqlFleet fleet) {
    this.fleet = fleet;
    this.network = network;
    this.processes = processes;
  }

  /**
   * Creates a cluster in a new temporary directory, and returns once it serves. It has stand-ins if
   * {@code mysqlOptions} is null, and otherwise a {@link MysqlFleet} with those options.
   */
  public static TemporaryCluster start(
      int shardCount,
      int routerCount,
      Settings settings,
      PartitionableNetwork.Scope relays,
      List<String> jvmOptions,
      @Nullable List<String> mysqlOptions)
      throws IOException {
    if (mysqlOptions != null) {
      MysqlFleet.requireServerProgram();
    }
    Path path = Files.createTempDirectory("schemalog-");
    MysqlFleet fleet =
        mysqlOptions == null
            ? null
            : new MysqlFleet(
                path.resolve("mysql"),
                new MysqlFleet.Layout(
                    shardCount,
                    0,
                    0,
                    Stream.concat(Stream.of(SERIAL_APPLIER_OPTION), mysqlOptions.stream())
                        .toList()));
    ClusterDirectory directory =
        ClusterInitializer.create(
            path,
            FreePorts.createLayout(shardCount, routerCount, settings),
            fleet == null ? null : MysqlFile.read(fleet.start()));
    TemporaryCluster cluster =
        new TemporaryCluster(
            new LocalCluster(directory).withJvmOptions(jvmOptions),
            relays == PartitionableNetwork.Scope.NONE
                ? null
                : new PartitionableNetwork(directory, relays),
            fleet);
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

  /** Returns null unless the cluster was started with relays. */
  public @Nullable PartitionableNetwork getNetwork() {
    return network;
  }

  /** Returns null for stand-ins. */
  public @Nullable MysqlFleet getFleet() {
    return fleet;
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
    if (fleet != null) {
      fleet.close();
    }
  }

  private void destroy() {
    processes.killAll();
    if (fleet != null) {
      fleet.killServers();
    }
    if (!keepDirectory) {
      FileTrees.delete(processes.getDirectory().path());
    }
  }
}
