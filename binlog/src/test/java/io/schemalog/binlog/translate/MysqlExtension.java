package io.schemalog.binlog.translate;

import static org.junit.jupiter.api.extension.ConditionEvaluationResult.disabled;
import static org.junit.jupiter.api.extension.ConditionEvaluationResult.enabled;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.launcher.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives each test a {@link FollowedDatabase} on one shared {@code mysqld}. Without that program the
 * tests are skipped, or fail if {@code schemalog.requireTools} is set.
 */
public final class MysqlExtension implements ExecutionCondition, ParameterResolver {
  private final String program;

  /** Uses the server under test. */
  MysqlExtension() {
    program = LocalMysql.DEFAULT_PROGRAM;
  }

  /** Uses the server that {@code MYSQLD_<release>} names. */
  MysqlExtension(String release) {
    program = System.getenv().getOrDefault("MYSQLD_" + release, "$MYSQLD_" + release);
  }

  private record Server(LocalMysql mysql, Path directory) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      mysql.close();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    boolean isInstalled =
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory).resolve(program)));
    return isInstalled || Boolean.getBoolean("schemalog.requireTools")
        ? enabled("mysqld is installed or required")
        : disabled(program + " is not installed");
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == FollowedDatabase.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    Server server =
        context
            .getRoot()
            .getStore(ExtensionContext.Namespace.GLOBAL)
            .computeIfAbsent(program, _ -> startServer(), Server.class);
    FollowedDatabase database =
        new FollowedDatabase(server.mysql(), server.directory().resolve("server"));
    context.getStore(ExtensionContext.Namespace.GLOBAL).put(database, database);
    return database;
  }

  private Server startServer() {
    try {
      Path directory = Files.createTempDirectory("schemalog-binlog");
      LocalMysql mysql =
          LocalMysql.start(
              program,
              directory.resolve("server"),
              FreePorts.reservePorts(1),
              "--sync-binlog=0",
              "--innodb-flush-log-at-trx-commit=0",
              "--innodb-file-per-table=ON");
      return new Server(mysql, directory);
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
