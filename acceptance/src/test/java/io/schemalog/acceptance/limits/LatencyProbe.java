package io.schemalog.acceptance.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads and writes a table of its own every few milliseconds. It is a separate process, so that the
 * garbage collections of a client with large statements do not count as latency.
 */
final class LatencyProbe implements AutoCloseable {
  /** The worst latencies in milliseconds, and the number of failed statements. */
  record Report(long readMillis, long writeMillis, long errorCount) {}

  /** Enough to have a connection on each of a router's query threads. */
  private static final int CONNECTION_COUNT = 8;

  private static final long INTERVAL_NANOS = 5_000_000;

  private final Process process;

  LatencyProbe(TestCluster cluster) throws IOException, SQLException, InterruptedException {
    cluster.execute(
        "orders",
        "CREATE TABLE probe (id INT PRIMARY KEY, n INT)",
        "INSERT INTO probe VALUES (1, 0)");
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-Xmn16m",
            "-cp",
            System.getProperty("java.class.path"),
            LatencyProbe.class.getName(),
            cluster.getJdbcUrl(0, "orders"));
    builder.environment().put("PROBE_PASSWORD", cluster.getPassword());
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    takeReport();
    Thread.sleep(2000);
  }

  /** Returns what happened since the previous call. */
  Report takeReport() throws IOException {
    Writer input = process.outputWriter();
    input.write("\n");
    input.flush();
    String[] fields = process.inputReader().readLine().split(" ", -1);
    return new Report(
        Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  /** Takes a JDBC URL, and answers each line of input with a report. */
  public static void main(String[] arguments) throws IOException, SQLException {
    AtomicLong errorCount = new AtomicLong();
    AtomicLong readMillis = startLoop(arguments[0], "SELECT n FROM probe WHERE id = 1", errorCount);
    AtomicLong writeMillis =
        startLoop(arguments[0], "UPDATE probe SET n = n + 1 WHERE id = 1", errorCount);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    while (input.readLine() != null) {
      System.out.printf(
          "%d %d %d%n", readMillis.getAndSet(0), writeMillis.getAndSet(0), errorCount.getAndSet(0));
    }
  }

  private static AtomicLong startLoop(String url, String sql, AtomicLong errorCount)
      throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      connections.add(
          DriverManager.getConnection(
              url, ClusterDirectory.APPLICATION_USER, System.getenv("PROBE_PASSWORD")));
    }
    AtomicLong worstMillis = new AtomicLong();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          for (int index = 0; ; index = (index + 1) % CONNECTION_COUNT) {
            long startNanos = System.nanoTime();
            try (Statement statement = connections.get(index).createStatement()) {
              statement.execute(sql);
            } catch (SQLException _) {
              errorCount.incrementAndGet();
            }
            worstMillis.accumulateAndGet((System.nanoTime() - startNanos) / 1_000_000, Math::max);
            LockSupport.parkNanos(INTERVAL_NANOS);
          }
        });
    return worstMillis;
  }
}
