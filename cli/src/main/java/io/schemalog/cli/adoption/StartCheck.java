package io.schemalog.cli.adoption;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.rpc.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The check of the listed MySQL servers that precedes the start of a cluster. */
public final class StartCheck {
  static final int MAX_CONCURRENT_CHECKS = 32;
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);

  /** Only {@link #REFUSAL} prevents every start. */
  public enum Kind {
    REFUSAL,
    UNREACHABLE,
    NO_DATABASE
  }

  /** What must or should change on one server. */
  public record Problem(Address address, Kind kind, String message) {}

  /**
   * One server's result.
   *
   * @param uuid null if it did not accept the connection
   * @param sourceUuids the servers to which its receivers are connected
   */
  private record Check(
      Address address, @Nullable String uuid, List<String> sourceUuids, List<Problem> problems) {}

  private StartCheck() {}

  public static List<Problem> findProblems(MysqlFile.Content mysql) {
    List<Problem> problems = new ArrayList<>();
    Map<String, Address> addressesByUuid = new HashMap<>();
    List<Check> checks =
        Futures.mapConcurrently(
            mysql.sources().listServers(),
            MAX_CONCURRENT_CHECKS,
            address -> checkServer(mysql, address));
    for (Check check : checks) {
      problems.addAll(check.problems());
      Address twin =
          check.uuid() == null ? null : addressesByUuid.put(check.uuid(), check.address());
      if (twin != null) {
        problems.add(
            new Problem(check.address(), Kind.REFUSAL, "it has the same server_uuid as " + twin));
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
          problems.add(
              new Problem(
                  check.address(),
                  Kind.REFUSAL,
                  "it replicates from " + source + ", which is listed under another shard"));
        }
      }
    }
    return problems;
  }

  private static Check checkServer(MysqlFile.Content mysql, Address address) {
    MysqlLogin login =
        new MysqlLogin(
            mysql.sources().user(), mysql.password(), mysql.authority(), mysql.sslMode());
    try (MysqlSession session = new MysqlSession(login.createConnector(address, SERVER_TIMEOUT))) {
      List<Problem> problems = new ArrayList<>();
      for (MysqlSources.Shard shard : mysql.sources().listShardsOn(address)) {
        List<String> refusals = ServerRequirements.findProblems(session, shard.database());
        refusals.forEach(refusal -> problems.add(new Problem(address, Kind.REFUSAL, refusal)));
        if (refusals.isEmpty()
            && session
                .queryRows(
                    "SELECT 1 FROM information_schema.schemata WHERE schema_name = ?",
                    shard.database())
                .isEmpty()) {
          problems.add(
              new Problem(
                  address, Kind.NO_DATABASE, "has no database '" + shard.database() + "' yet"));
        }
      }
      boolean canReadState =
          problems.stream().noneMatch(problem -> problem.message().contains("REPLICATION CLIENT"));
      return new Check(
          address,
          session.queryValue("SELECT @@server_uuid"),
          canReadState ? ServerState.query(session).listSourceUuids() : List.of(),
          problems.stream().distinct().toList());
    } catch (SQLException e) {
      // Only an error from a server has a positive number.
      boolean hasAnswered =
          e.getErrorCode() > 0 || e instanceof MysqlLogin.UnverifiedServerException;
      return new Check(
          address,
          null,
          List.of(),
          List.of(
              new Problem(
                  address,
                  hasAnswered ? Kind.REFUSAL : Kind.UNREACHABLE,
                  TopologyMonitor.describeFailure(e))));
    }
  }
}
