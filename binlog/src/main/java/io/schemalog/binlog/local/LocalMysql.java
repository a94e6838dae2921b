package io.schemalog.binlog.local;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.MysqlVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A small {@code mysqld} from {@code PATH} on a loopback port, with the settings that tracking
 * requires and a {@code root} without a password. It does not sync its tables, so its data survives
 * a killed process and not a power loss.
 */
public final class LocalMysql implements MysqlConnector, AutoCloseable {
  public static final String DEFAULT_PROGRAM = "mysqld";

  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);
  private static final long POLL_INTERVAL_MILLIS = 25;

  private static final List<String> STORAGE_OPTIONS =
      List.of(
          "--innodb-buffer-pool-size=32M",
          "--innodb-redo-log-capacity=16M",
          "--innodb-log-buffer-size=4M",
          "--innodb-file-per-table=OFF",
          "--innodb-doublewrite=OFF",
          "--innodb-use-native-aio=OFF",
          "--innodb-log-writer-threads=OFF",
          "--innodb-flush-method=nosync",
          "--performance-schema=OFF");

  private static final List<String> SERVER_OPTIONS =
      List.of(
          "--bind-address=127.0.0.1",
          "--socket=mysqld.sock",
          "--mysqlx=OFF",
          "--default-time-zone=+00:00",
          "--log-bin=binlog",
          "--relay-log=relay",
          "--gtid-mode=ON",
          "--enforce-gtid-consistency=ON",
          "--binlog-row-metadata=FULL");

  /** By program and initialization options. */
  private static final Map<String, Path> templates = new HashMap<>();

  private final Path directory;
  private final int port;
  private final List<String> options;
  private volatile String program;
  private volatile Process process;

  private LocalMysql(String program, Path directory, int port, List<String> extraOptions)
      throws IOException {
    this.program = program;
    this.directory = directory;
    this.port = port;
    options = new ArrayList<>(SERVER_OPTIONS);
    options.addAll(List.of("--port=" + port, "--server-id=" + port));
    options.addAll(extraOptions);
    process = startProcess(program, directory, options);
  }

  /**
   * Starts an empty server in {@code directory}. Its data is a copy of the sibling {@code
   * mysql-template} if that exists, and otherwise of a directory that this process initializes
   * once. Thread-safe.
   *
   * @param extraOptions options of {@code mysqld}, which override those of this class
   */
  public static LocalMysql start(Path directory, int port, String... extraOptions)
      throws IOException, InterruptedException {
    return start(DEFAULT_PROGRAM, directory, port, extraOptions);
  }

  /** Starts the {@code mysqld} at the path {@code program}, which has a template of its own. */
  public static LocalMysql start(String program, Path directory, int port, String... extraOptions)
      throws IOException, InterruptedException {
    Path absolute = directory.toAbsolutePath();
    Path prepared = absolute.resolveSibling("mysql-template");
    Path template =
        (program.equals(DEFAULT_PROGRAM) && Files.isDirectory(prepared)
                ? prepared
                : getTemplate(program, extraOptions))
            .resolve("data");
    Path data = Files.createDirectories(absolute).resolve("data");
    try (Stream<Path> paths = Files.walk(template)) {
      for (Path path : paths.toList()) {
        Files.copy(path, data.resolve(template.relativize(path)));
      }
    }
    LocalMysql server = new LocalMysql(program, absolute, port, List.of(extraOptions));
    server.waitUntilServing();
    return server;
  }

  public int getPort() {
    return port;
  }

  public long getPid() {
    return process.pid();
  }

  /** Connects as {@code root}, with no default database. */
  @Override
  public Connection connect() throws SQLException {
    return DriverManager.getConnection("jdbc:mariadb://127.0.0.1:" + port + "/", "root", "");
  }

  /** Executes {@code statements} in order, in one new session. */
  public void execute(String... statements) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Makes this server a read-only replica of {@code source}, also after a restart. */
  public void replicateFrom(LocalMysql source) throws SQLException {
    execute(
        "SET PERSIST super_read_only = ON",
        "STOP REPLICA",
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = "
            + source.port
            + ", SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1,"
            + " SOURCE_RETRY_COUNT = 86400, GET_SOURCE_PUBLIC_KEY = 1",
        "START REPLICA");
  }

  /** Ends the process as a crash does, and waits for that. */
  public void kill() {
    killProcess(process);
  }

  /**
   * Kills the process if it runs, and starts it again on the same data.
   *
   * @param launcher a command that executes its further arguments, such as {@code env}
   */
  public void restart(String... launcher) throws IOException, InterruptedException {
    kill();
    // The file has the former process id, and mysqld does not start if anything has reused that.
    Files.deleteIfExists(directory.resolve("data/mysqld.sock.lock"));
    process = startProcess(program, directory, options, launcher);
    waitUntilServing();
  }

  /** Shuts the server down, and starts the later release {@code newProgram} on the same data. */
  public void upgrade(String newProgram) throws IOException, InterruptedException {
    process.destroy();
    process.waitFor();
    program = newProgram;
    restart();
  }

  public MysqlVersion queryVersion() throws SQLException {
    try (MysqlSession session = new MysqlSession(this)) {
      return session.getVersion();
    }
  }

  @Override
  public void close() {
    kill();
  }

  /** Returns the directory of an empty server, which lasts until this process exits. */
  private static synchronized Path getTemplate(String program, String... extraOptions)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    // MySQL fixes this setting when it initializes the data directory.
    options.removeIf(option -> !option.startsWith("--lower-case-table-names"));
    options.add("--initialize-insecure");
    String key = program + options;
    Path template = templates.get(key);
    if (template == null) {
      template = Files.createTempDirectory("schemalog-mysql");
      Process process = startProcess(program, template, options);
      Runtime.getRuntime().addShutdownHook(createCleaner(process, template));
      if (process.waitFor() != 0) {
        throw new IOException("mysqld --initialize-insecure failed:\n" + readLog(template));
      }
      // Each copy generates a server UUID of its own.
      Files.delete(template.resolve("data/auto.cnf"));
      templates.put(key, template);
    }
    return template;
  }

  private static Thread createCleaner(Process initializer, Path template) {
    return new Thread(() -> {
      killProcess(initializer);
      try (Stream<Path> paths = Files.walk(template)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static void killProcess(Process process) {
    // For a process that has ended, onExit waits for any other that has reused its id.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private void waitUntilServing() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        connect().close();
        return;
      } catch (SQLException failure) {
        if (process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
            || System.nanoTime() - startNanos > STARTUP_TIMEOUT.toNanos()) {
          kill();
          throw new IOException(
              "mysqld did not start on port " + port + ":\n" + readLog(directory), failure);
        }
      }
    }
  }

  private static Process startProcess(
      String program, Path directory, List<String> options, String... launcher) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher));
    // Unlike --no-defaults, an empty option file lets SET PERSIST survive a restart.
    command.addAll(List.of(program, "--defaults-file=/dev/null"));
    command.add("--user=" + System.getProperty("user.name"));
    command.add("--datadir=" + directory.resolve("data"));
    command.addAll(STORAGE_OPTIONS);
    command.addAll(options);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve("mysqld.log").toFile()))
        .start();
  }

  private static String readLog(Path directory) throws IOException {
    return Files.readString(directory.resolve("mysqld.log"));
  }
}
