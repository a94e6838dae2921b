package io.schemalog.cli.cluster;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.rpc.Futures;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that makes a cluster follow MySQL, and the check of the servers that it lists. */
public final class MysqlOption {
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_CHECKS = 32;

  @Option(
      names = "--mysql",
      paramLabel = "FILE",
      description = "Follows the MySQL shards that this YAML file lists; see docs/mysql.md.")
  private @Nullable Path file;

  /**
   * One server's result.
   *
   * @param uuid null if it did not accept the connection
   * @param sourceUuids the servers to which its receivers are connected
   */
  private record Check(
      Address address,
      @Nullable String uuid,
      List<String> sourceUuids,
      boolean hasAnswered,
      List<String> problems) {}

  /** Returns null without the option. Throws if a server's settings or privileges are wrong. */
  MysqlFile.@Nullable Content readAndCheck(boolean requiresAllServers) {
    if (file == null) {
      return null;
    }
    MysqlFile.Content mysql = MysqlFile.read(file);
    checkServers(mysql, requiresAllServers);
    return mysql;
  }

  /** Gives an existing cluster the file's servers and credentials. Running members use them. */
  ClusterDirectory applyTo(ClusterDirectory directory) {
    if (file == null) {
      return directory;
    }
    MysqlFile.Content mysql = MysqlFile.read(file);
    MysqlSources existing = directory.config().findMysql();
    if (existing == null
        || !existing.database().equals(mysql.sources().database())
        || existing.shards().size() != mysql.sources().shards().size()) {
      throw new IllegalArgumentException(
          "the existing cluster "
              + (existing == null
                  ? "does not follow MySQL"
                  : "follows %d shard(s) of database '%s'"
                      .formatted(existing.shards().size(), existing.database()))
              + "; pass another --cluster DIR");
    }
    checkServers(mysql, /* requiresAllServers= */ false);
    return ClusterInitializer.updateMysql(directory, mysql);
  }

  private static void checkServers(MysqlFile.Content mysql, boolean requiresAllServers) {
    List<String> errors = listErrors(mysql, requiresAllServers);
    if (!errors.isEmpty()) {
      throw new CommandException(
          ExitStatus.FAILURE, "cannot follow MySQL:\n  " + String.join("\n  ", errors));
    }
  }

  /** Returns what must change, each after its server's address and ": ". */
  public static List<String> listErrors(MysqlFile.Content mysql, boolean requiresAllServers) {
    List<String> errors = new ArrayList<>();
    Map<String, Address> addressesByUuid = new HashMap<>();
    List<Check> checks =
        Futures.mapConcurrently(
            mysql.sources().listServers(),
            MAX_CONCURRENT_CHECKS,
            address -> checkServer(mysql, address));
    for (Check check : checks) {
      for (String problem : check.problems()) {
        if (check.hasAnswered() || requiresAllServers) {
          errors.add(check.address() + ": " + problem);
        } else {
          System.err.println("warning: " + check.address() + " is not checked: " + problem);
        }
      }
      Address twin =
          check.uuid() == null ? null : addressesByUuid.put(check.uuid(), check.address());
      if (twin != null) {
        errors.add(check.address() + ": it has the same server_uuid as " + twin);
      }
    }
    for (Check check : checks) {
      for (String sourceUuid : check.sourceUuids()) {
        Address source = addressesByUuid.get(sourceUuid);
        if (source != null
            && !mysql
                .sources()
                .listShardsOn(source)
                .getFirst()
                .servers()
                .contains(check.address())) {
          errors.add(
              check.address()
                  + ": it replicates from "
                  + source
                  + ", which is listed under another shard");
        }
      }
    }
    return errors;
  }

  private static Check checkServer(MysqlFile.Content mysql, Address address) {
    String database = mysql.sources().database();
    MysqlLogin login =
        new MysqlLogin(
            mysql.sources().user(), mysql.password(), mysql.authority(), mysql.sslMode());
    try (MysqlSession session = new MysqlSession(login.createConnector(address, SERVER_TIMEOUT))) {
      List<String> problems = ServerRequirements.findProblems(session, database);
      if (problems.isEmpty()
          && session
              .queryRows(
                  "SELECT 1 FROM information_schema.schemata WHERE schema_name = ?", database)
              .isEmpty()) {
        System.err.println("warning: " + address + " has no database '" + database + "' yet");
      }
      List<String> sourceUuids =
          problems.isEmpty() ? ServerState.query(session).listSourceUuids() : List.of();
      return new Check(
          address, session.queryValue("SELECT @@server_uuid"), sourceUuids, true, problems);
    } catch (SQLException e) {
      // Only an error from a server has a positive number.
      return new Check(
          address,
          null,
          List.of(),
          e.getErrorCode() > 0 || e instanceof MysqlLogin.UnverifiedServerException,
          List.of(TopologyMonitor.describeFailure(e)));
    }
  }
}
