package io.schemalog.workload.tracker;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.IoThread;
import java.time.Duration;
import java.util.List;

/** Times a real router from its process start until it has answered a read of every primary. */
public final class ColdStartBenchmark implements AutoCloseable {
  /** One start, and the CPU time that the router had used by its first answer. */
  public record Result(Duration elapsedTime, Duration cpuTime) {}

  private final IoThread loop = new IoThread("mysql-client");
  private final LocalCluster cluster;
  private final NodeName router;
  private final BlockingSession session;
  private final String query;
  private final List<List<String>> expectedRows;

  /** Reads the row count of {@code table} through {@code router}, which must be running. */
  public ColdStartBenchmark(ClusterDirectory directory, NodeName router, String table) {
    this.cluster = new LocalCluster(directory);
    this.router = router;
    cluster.requireRunning(List.of(router));
    this.session =
        new BlockingSession(
            loop, MysqlEndpoint.ofRouter(directory, router), ClusterDirectory.DATABASE);
    this.query = "SELECT COUNT(*) FROM " + table;
    this.expectedRows = session.executeIdempotent(query);
  }

  public void killRouter() {
    session.close();
    cluster.kill(router);
  }

  /** Starts the killed router. The elapsed time includes up to one retry delay of the client. */
  public Result startRouter() {
    long startNanos = System.nanoTime();
    ProcessHandle process = cluster.start(router);
    List<List<String>> rows = session.executeIdempotent(query);
    Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
    if (!rows.equals(expectedRows)) {
      throw new IllegalStateException(
          query + " returned " + rows + " after the restart; expected " + expectedRows);
    }
    return new Result(elapsedTime, process.info().totalCpuDuration().orElseThrow());
  }

  @Override
  public void close() {
    session.close();
    loop.close();
  }
}
