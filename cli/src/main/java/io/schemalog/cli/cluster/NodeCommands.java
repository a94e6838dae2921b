package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.StateDirectory;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
      prepareState(cluster, name);
      return new LocalCluster(cluster.openWithNode(name)).runInForeground(name, runsWholeProcess());
    }

    abstract void prepareState(ClusterOption option, NodeName name) throws IOException;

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

    @Option(
        names = "--new-shard",
        description =
            "With --state, confirms that the shard has never served, so that it starts with an empty log.")
    private boolean isNewShard;

    Server() {
      super(true);
    }

    /**
     * A read-only directory keeps its creation markers, which would also restart a lost shard
     * empty.
     */
    @Override
    void prepareState(ClusterOption option, NodeName name) {
      ClusterDirectory directory = option.open();
      for (NodeName server :
          runsWholeProcess && directory.config().hasNode(name)
              ? directory.config().getProcesses().getNodesOfProcess(name)
              : List.of(name)) {
        boolean isEmpty = StateDirectory.isEmpty(directory, server);
        if (isEmpty && isNewShard) {
          ClusterInitializer.writeCreationMarker(directory.path(), server);
        } else if (isEmpty && !option.getPath().equals(option.getConfigurationPath())) {
          System.err.println(
              server
                  + " has no data, and copies its peers'. For the cluster's first start, pass --new-shard.");
        }
      }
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

    /** A router's only state is its record of the use of columns, whose loss it reports. */
    @Override
    void prepareState(ClusterOption option, NodeName name) throws IOException {
      if (Files.isDirectory(option.getPath()) && !Files.isWritable(option.getPath())) {
        Path state = Files.createTempDirectory("schemalog-" + name + "-");
        System.err.println(
            option.getPath()
                + " is read-only, so "
                + name
                + " keeps its state in "
                + state
                + "; see --state.");
        option.setStatePath(state);
      }
    }
  }
}
