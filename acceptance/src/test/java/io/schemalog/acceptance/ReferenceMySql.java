package io.schemalog.acceptance;

import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A real MySQL 8.4 server on loopback, which differential tests compare against. */
public final class ReferenceMySql implements AutoCloseable {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final Process process;
  private final int port;

  private ReferenceMySql(Process process, int port) {
    this.process = process;
    this.port = port;
  }

  /**
   * Starts {@code mysqld} with its files under the empty {@code directory}. A class that calls this
   * from {@code @BeforeAll} needs {@code @RequiresTool(MYSQL_8_4)}.
   */
  public static ReferenceMySql start(Path directory) throws IOException, InterruptedException {
    return start(directory, ExternalTool.MYSQL_8_4);
  }

  /** Starts the {@code mysqld} of another {@code release}. */
  public static ReferenceMySql start(Path directory, ExternalTool release)
      throws IOException, InterruptedException {
    release.require();
    Path log = directory.resolve("mysqld.log");
    if (startProcess(release, directory, log, "--initialize-insecure").waitFor() != 0) {
      throw new IOException("mysqld --initialize-insecure failed:\n" + Files.readString(log));
    }
    int port = FreePorts.reservePorts(1);
    ReferenceMySql server =
        new ReferenceMySql(startProcess(release, directory, log, "--port=" + port), port);
    server.waitUntilServing(log);
    return server;
  }

  /**
   * Recreates the database {@code orders}, empty and with a cluster's default collation, and
   * connects to it.
   */
  public Connection connectToEmptyDatabase() throws SQLException {
    try (Connection connection = connect("", "");
        Statement statement = connection.createStatement()) {
      statement.execute("DROP DATABASE IF EXISTS orders");
      statement.execute("CREATE DATABASE orders COLLATE utf8mb4_0900_ai_ci");
    }
    return connect("orders", "");
  }

  /** Connects as root; {@code properties} is empty or a Connector/J query string. */
  public Connection connect(String database, String properties) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/%s?sslMode=DISABLED&%s".formatted(port, database, properties),
        "root",
        "");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void waitUntilServing(Path log) throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(STARTUP_TIMEOUT);
    while (true) {
      try {
        connect("", "").close();
        return;
      } catch (SQLException failure) {
        if (process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS) || deadline.hasPassed()) {
          close();
          throw new IOException("mysqld did not start:\n" + Files.readString(log), failure);
        }
      }
    }
  }

  private static Process startProcess(ExternalTool release, Path directory, Path log, String option)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(release.getProgram(), "--no-defaults", option));
    command.addAll(
        List.of(
            "--user=" + System.getProperty("user.name"),
            "--datadir=" + directory.resolve("data"),
            "--socket=mysqld.sock",
            "--bind-address=127.0.0.1",
            "--mysqlx=OFF",
            "--default-time-zone=+00:00",
            "--skip-log-bin",
            "--performance-schema=OFF",
            "--innodb-doublewrite=OFF",
            "--innodb-flush-method=nosync",
            "--innodb-flush-log-at-trx-commit=0"));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }
}
