package io.schemalog.binlog.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.protocol.cluster.MysqlSslMode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Percona Toolkit's pt-online-schema-change, from {@code PATH}. The plugin {@code plugin.pl} leaves
 * it only the copying of chunks, each of which waits for a line on its standard input.
 */
public final class PtOnlineSchemaChange implements CopyTool {
  private static final String PROGRAM = "pt-online-schema-change";
  private static final String PLUGIN_FILE = "plugin.pl";
  private static final String CHUNK_PREFIX = "schemalog chunk ";
  private static final String DONE_LINE = "schemalog done";
  private static final String END_OF_OUTPUT = "\0";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The status of a process that a signal has ended is at least this. */
  private static final int FIRST_SIGNAL_STATUS = 129;

  private static final int LAST_SIGNAL_STATUS = 192;

  /** The tool ends after a warning for a value, which {@code INSERT IGNORE} has changed. */
  private static final Pattern WARNING =
      Pattern.compile("caused a MySQL error (\\d+):.*?Message: (.*?) +Query:");

  private static final Pattern TRANSIENT_FAILURE =
      Pattern.compile(
          "Lost connection|gone away|Can't connect|shutdown|read.only|Too many connections|has exceeded the|interrupted|killed|Lock wait timeout|another server");

  /** The first two keep the tool from reading option files of its own. */
  private static final List<String> OPTIONS =
      List.of(
          "--config",
          "/dev/null",
          "--execute",
          "--no-version-check",
          "--recursion-method=none",
          "--no-check-replication-filters",
          "--max-load=Threads_running=1000000",
          "--critical-load=Threads_running=1000000",
          "--chunk-index=PRIMARY",
          // A write waits for a chunk that has its row, and a routed one until a replica has it.
          "--chunk-time=0.05",
          "--chunk-size-limit=0",
          "--no-check-plan",
          "--tries=copy_rows:1:1",
          "--preserve-triggers",
          "--no-swap-tables",
          "--no-drop-new-table",
          "--no-drop-old-table");

  @Override
  public List<String> listMissingRequirements(MysqlSession session, String database)
      throws SQLException {
    List<String> missing = new ArrayList<>();
    if (findProgram().isEmpty()) {
      missing.add(PROGRAM + " (package percona-toolkit) on the PATH of the shard's servers");
    }
    missing.addAll(ServerRequirements.findTriggerCreationProblems(session, database));
    return missing;
  }

  @Override
  public void startCapture(ShadowTable shadow) throws SQLException {
    new CopyTriggers(shadow).createTriggers();
  }

  @Override
  public boolean isCapturing(ShadowTable shadow) throws SQLException {
    return new CopyTriggers(shadow).areComplete();
  }

  @Override
  public void finishCapture(ShadowTable shadow) throws SQLException {
    shadow.dropTriggers();
  }

  @Override
  public void copyRows(
      ShadowTable shadow,
      Server server,
      String position,
      CopyControl control,
      ChunkListener listener)
      throws SQLException, InterruptedException {
    try {
      // Only this user can read the directory.
      Path directory = Files.createTempDirectory("schemalog-copy-");
      try {
        Process process = startProcess(shadow, server, directory);
        try {
          Writer input = process.outputWriter(UTF_8);
          sendLine(input, formatJob(shadow, server, position));
          followOutput(
              process,
              shadow,
              control,
              (rowCount, nextPosition) -> {
                deleteFiles(directory);
                listener.acceptChunk(rowCount, nextPosition);
                sendLine(input, "continue");
              });
        } finally {
          process.destroyForcibly();
        }
      } finally {
        deleteFiles(directory);
      }
    } catch (IOException | UncheckedIOException failure) {
      throw shadow.createFailure("cannot run " + PROGRAM + ": " + failure.getMessage());
    }
  }

  private static Optional<Path> findProgram() {
    return Stream.of(Objects.toString(System.getenv("PATH"), "").split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory, PROGRAM))
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static Process startProcess(ShadowTable shadow, Server server, Path directory)
      throws IOException, SQLException {
    try (InputStream plugin = PtOnlineSchemaChange.class.getResourceAsStream(PLUGIN_FILE)) {
      Files.copy(requireNonNull(plugin), directory.resolve(PLUGIN_FILE));
    }
    List<String> command = new ArrayList<>();
    command.add(findProgram().map(path -> path.toAbsolutePath().toString()).orElse(PROGRAM));
    command.addAll(OPTIONS);
    command.add("--plugin=./" + PLUGIN_FILE);
    String host = server.address().host();
    command.add(
        "F=./%s,h=%s,P=%d,D=%s,t=%s"
            .formatted(
                writeOptionFile(server, directory).getFileName(),
                host.contains(":") ? "[" + host + "]" : host,
                server.address().port(),
                shadow.database(),
                shadow.plan().table()));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.matches("PTDEBUG|DBI_.*|MYSQL_.*"));
    return builder.start();
  }

  private static Path writeOptionFile(Server server, Path directory)
      throws IOException, SQLException {
    MysqlLogin login = server.login();
    List<String> lines =
        new ArrayList<>(
            List.of(
                "[client]",
                "protocol=tcp",
                "user=" + quoteOption(login.user()),
                "password=" + quoteOption(login.password())));
    if (needsTls(login)) {
      // The first is for MariaDB's client library, and the second for MySQL's.
      lines.addAll(List.of("ssl-enforce=1", "ssl-mode=" + login.sslMode()));
    }
    if (login.authority() != null && login.sslMode() != MysqlSslMode.REQUIRED) {
      Files.writeString(directory.resolve("ca.pem"), login.selectAuthorities(server.address()));
      lines.add("ssl-ca=ca.pem");
      if (login.sslMode() == MysqlSslMode.VERIFY_IDENTITY) {
        lines.add("ssl-verify-server-cert=1");
      }
    }
    return Files.write(directory.resolve("client.cnf"), lines);
  }

  private static boolean needsTls(MysqlLogin login) {
    return login.sslMode() == MysqlSslMode.REQUIRED || login.authority() != null;
  }

  private static String quoteOption(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  /** Returns the fields that the plugin reads, each in hexadecimal. */
  private static String formatJob(ShadowTable shadow, Server server, String position)
      throws SQLException {
    List<String> settings = shadow.session().queryRows("SELECT @@sql_mode, @@time_zone").getFirst();
    return String.join(
        " ",
        Stream.of(
                server.uuid(),
                needsTls(server.login()) ? "1" : "0",
                settings.getFirst(),
                settings.getLast(),
                shadow.getDatabase(),
                shadow.plan().newName(),
                shadow.plan().formatTargetColumns(),
                shadow.plan().formatSourceColumns(""),
                position)
            .map(field -> HexFormat.of().formatHex(field.getBytes(UTF_8)))
            .toList());
  }

  private static void followOutput(
      Process process, ShadowTable shadow, CopyControl control, ChunkListener listener)
      throws SQLException, InterruptedException {
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    Thread.ofPlatform().daemon().name("copy-output").start(() -> readLines(process, lines));
    StringBuilder output = new StringBuilder();
    while (true) {
      control.checkRunning();
      String line = lines.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (DONE_LINE.equals(line)) {
        return;
      } else if (END_OF_OUTPUT.equals(line)) {
        throwFailure(shadow, process.waitFor(), output.toString().strip());
      } else if (line != null && line.startsWith(CHUNK_PREFIX)) {
        String[] fields = line.substring(CHUNK_PREFIX.length()).split(" ", 2);
        output.setLength(0);
        listener.acceptChunk(Long.parseLong(fields[0]), fields[1]);
      } else if (line != null) {
        output.append(line).append(' ');
      }
    }
  }

  private static void throwFailure(ShadowTable shadow, int exitStatus, String output)
      throws SQLException {
    Matcher warning = WARNING.matcher(output);
    if (warning.find()) {
      throw shadow.createFailure(
          "MySQL error %s: %s".formatted(warning.group(1), warning.group(2)));
    }
    // The statement and its parameters have the values of rows.
    String message =
        "%s has ended with status %d: %s"
            .formatted(PROGRAM, exitStatus, output.replaceFirst(" \\[for Statement .*", ""));
    if ((exitStatus >= FIRST_SIGNAL_STATUS && exitStatus <= LAST_SIGNAL_STATUS)
        || TRANSIENT_FAILURE.matcher(message).find()) {
      throw new SQLTransientException(message);
    }
    throw shadow.createFailure(message);
  }

  private static void readLines(Process process, BlockingQueue<String> lines) {
    try (Stream<String> output = process.inputReader(UTF_8).lines()) {
      output.forEach(lines::add);
    } catch (UncheckedIOException _) {
      // The process was killed.
    }
    lines.add(END_OF_OUTPUT);
  }

  private static void sendLine(Writer input, String line) {
    try {
      input.append(line).append('\n').flush();
    } catch (IOException _) {
      // The process has ended, and its output says why.
    }
  }

  private static void deleteFiles(Path directory) {
    File[] files = directory.toFile().listFiles();
    if (files != null) {
      Stream.of(files).forEach(File::delete);
      var _ = directory.toFile().delete();
    }
  }
}
