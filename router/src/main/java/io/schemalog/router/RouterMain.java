package io.schemalog.router;

import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The entry point of a router process: {@code RouterMain CLUSTER_DIRECTORY NODE}. */
public final class RouterMain {
  private RouterMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: RouterMain CLUSTER_DIRECTORY NODE");
      System.exit(2);
    }
    try {
      OptimizerScheduler.start();
      run(ClusterDirectory.open(Path.of(arguments[0])), NodeName.parse(arguments[1]));
    } catch (ClusterConfigException | IllegalArgumentException | UncheckedIOException e) {
      System.err.println("cannot start " + arguments[1] + ": " + e.getMessage());
      System.exit(1);
    }
  }

  /** Serves until the process ends. A router has no state to save. */
  public static void run(ClusterDirectory directory, NodeName name) throws InterruptedException {
    directory.getRoutes().setProcessName(name);
    Router.start(directory, name);
    Thread.currentThread().join();
  }
}
