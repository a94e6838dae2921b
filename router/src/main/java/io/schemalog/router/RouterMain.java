package io.schemalog.router;

import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;

/** The entry point of a router process: {@code RouterMain CLUSTER_DIRECTORY NODE}. */
public final class RouterMain {
  private RouterMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: RouterMain CLUSTER_DIRECTORY NODE");
      System.exit(2);
    }
    try {
      ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[0]));
      if (directory.config().hasManyShards()) {
        OptimizerScheduler.startEagerly();
      } else {
        OptimizerScheduler.start();
      }
      run(directory, NodeName.parse(arguments[1]));
    } catch (ClusterConfigException | IllegalArgumentException | UncheckedIOException e) {
      System.err.println("cannot start " + arguments[1] + ": " + e.getMessage());
      System.exit(1);
    }
  }

  /** Serves until the process ends, or the cluster removes this router. */
  public static void run(ClusterDirectory directory, NodeName name) throws InterruptedException {
    directory.getRoutes().setProcessName(name);
    Address address = directory.config().getNode(name).address();
    CountDownLatch removal = new CountDownLatch(1);
    directory.keepStoredConfigSaved();
    directory.addConfigListener(() -> {
      ClusterConfig config = directory.config();
      if (!config.hasNode(name) || !config.getNode(name).address().equals(address)) {
        removal.countDown();
      }
    });
    Router.start(directory, name);
    removal.await();
    LoggerFactory.getLogger(RouterMain.class)
        .info("exiting, because the cluster no longer lists {} at {}", name, address);
    directory.saveStoredConfig();
    System.exit(0);
  }
}
