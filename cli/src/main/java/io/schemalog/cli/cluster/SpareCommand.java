package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.cluster.Zones;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster spare}: runs a {@link SpareHost} until it is stopped. */
@Command(
    name = "spare",
    description = "Runs in the foreground, and rebuilds a dead machine's servers on this one.",
    footer = "%nExample:%n  schemalog cluster spare --host db7 --after 10m")
final class SpareCommand implements Runnable {
  /** Peers that are both replicas exchange a message every 5 s. */
  private static final Duration MIN_DELAY = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "This machine's name, as the other machines reach it.")
  private String host = "";

  @Option(
      names = "--after",
      paramLabel = "DURATION",
      description = "How long a machine must have been silent (default: 10m).")
  private Duration delay = Duration.ofMinutes(10);

  @Option(
      names = "--max-rebuilds",
      paramLabel = "N",
      description = "How many servers copy their data at once (default: 8).")
  private int maxRebuildCount = 8;

  @Override
  public void run() {
    if (delay.compareTo(MIN_DELAY) < 0 || maxRebuildCount < 1) {
      throw new IllegalArgumentException(
          "--after must be at least 10s, and --max-rebuilds at least 1");
    }
    if (!NodePorts.isLocal(host)) {
      throw new IllegalArgumentException("--host " + host + " is not an address of this machine");
    }
    Zones zones = cluster.open().config().zones();
    if (!zones.isEmpty() && zones.findZone(host) == null) {
      throw new IllegalArgumentException("add " + host + " to its zone in cluster.yaml");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      SpareHost spare = new SpareHost(cluster, loop, host, delay, maxRebuildCount);
      spare.startRecoveredServers();
      System.out.println(host + " watches the cluster.");
      String lastProblem = null;
      while (true) {
        try {
          spare.advance();
          lastProblem = null;
        } catch (LaunchException | UncheckedIOException e) {
          if (!Objects.equals(e.getMessage(), lastProblem)) {
            System.err.println("warning: " + e.getMessage());
          }
          lastProblem = e.getMessage();
        }
        Futures.sleep(POLL_INTERVAL);
      }
    }
  }
}
