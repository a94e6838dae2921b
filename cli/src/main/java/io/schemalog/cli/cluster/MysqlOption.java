package io.schemalog.cli.cluster;

import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.adoption.StartCheck;
import io.schemalog.cli.reconfigure.MysqlChange;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that makes a cluster follow MySQL. */
final class MysqlOption {
  @Option(
      names = "--mysql",
      paramLabel = "FILE",
      description = "Follows the MySQL shards that this YAML file lists; see docs/mysql.md.")
  private @Nullable Path file;

  /** Returns null without the option. Throws if a server's settings or privileges are wrong. */
  MysqlFile.@Nullable Content readAndCheck(boolean requiresAllServers) {
    if (file == null) {
      return null;
    }
    MysqlFile.Content mysql = MysqlFile.read(file);
    checkServers(mysql, requiresAllServers);
    return mysql;
  }

  /** Gives this machine of an existing cluster the file's credentials, and returns its content. */
  MysqlFile.@Nullable Content applyTo(ClusterDirectory directory, MysqlChange change) {
    if (file == null) {
      return null;
    }
    MysqlFile.Content mysql = MysqlFile.read(file);
    MysqlSources existing = directory.config().findMysql();
    if (existing == null || !existing.database().equals(mysql.sources().database())) {
      throw new IllegalArgumentException(
          "the existing cluster "
              + (existing == null
                  ? "does not follow MySQL"
                  : "follows the database '" + existing.database() + "'")
              + "; pass another --cluster DIR");
    }
    checkServers(mysql, /* requiresAllServers= */ false);
    change.checkShardList(directory.config(), existing, mysql.sources());
    var _ = ClusterInitializer.updateMysql(directory, mysql);
    return mysql;
  }

  boolean isGiven() {
    return file != null;
  }

  private static void checkServers(MysqlFile.Content mysql, boolean requiresAllServers) {
    List<String> errors = new ArrayList<>();
    for (StartCheck.Problem problem : StartCheck.findProblems(mysql)) {
      if (problem.kind() == StartCheck.Kind.NO_DATABASE) {
        System.err.println("warning: " + problem.address() + " " + problem.message());
      } else if (problem.kind() == StartCheck.Kind.UNREACHABLE && !requiresAllServers) {
        System.err.println(
            "warning: " + problem.address() + " is not checked: " + problem.message());
      } else {
        errors.add(problem.address() + ": " + problem.message());
      }
    }
    if (!errors.isEmpty()) {
      throw new CommandException(
          ExitStatus.FAILURE, "cannot follow MySQL:\n  " + String.join("\n  ", errors));
    }
  }
}
