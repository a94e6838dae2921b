package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code server} and {@code router}, which run one node in the foreground. */
public final class NodeCommands {
  private NodeCommands() {}

  /** What the two commands share. */
  abstract static class Foreground implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "NODE", description = "The node's name in the cluster file.")
    private @Nullable NodeName node;

    private final boolean runsServer;

    Foreground(boolean runsServer) {
      this.runsServer = runsServer;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeName name = requireNonNull(node);
      if (name.isServer() != runsServer) {
        throw new IllegalArgumentException(
            name + " is not a " + (runsServer ? "server" : "router"));
      }
      return new LocalCluster(cluster.open()).runInForeground(name, runsWholeProcess());
    }

    boolean runsWholeProcess() {
      return false;
    }
  }

  /** Runs a server. */
  @Command(
      name = "server",
      description = "Runs one server in the foreground.",
      footer = "%nExample:%n  schemalog server shard0-a")
  public static final class Server extends Foreground {
    @Option(
        names = "--whole-process",
        description = "Also runs the servers that are packed into one process with NODE.")
    private boolean runsWholeProcess;

    Server() {
      super(true);
    }

    @Override
    boolean runsWholeProcess() {
      return runsWholeProcess;
    }
  }

  /** Runs a router. */
  @Command(
      name = "router",
      description = "Runs one router in the foreground.",
      footer = "%nExample:%n  schemalog router router0")
  public static final class Router extends Foreground {
    Router() {
      super(false);
    }
  }
}
