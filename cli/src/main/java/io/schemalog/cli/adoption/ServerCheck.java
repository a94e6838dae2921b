package io.schemalog.cli.adoption;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.MysqlVersion;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.cli.adoption.Findings.Severity;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.render.SqlText;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Checks the listed servers, and reads each shard's tables from one of them. */
final class ServerCheck {
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(60);

  private static final int ACCESS_DENIED_ERROR = 1045;

  private record Server(MysqlVersion version, boolean isReadOnly) {}

  private final MysqlFile.Content mysql;
  private final MysqlSources sources;
  private final Findings findings;

  /** Those that have accepted the cluster's account. */
  private final Map<Address, Server> servers = new ConcurrentHashMap<>();

  ServerCheck(MysqlFile.Content mysql, Findings findings) {
    this.mysql = mysql;
    this.sources = mysql.sources();
    this.findings = findings;
  }

  /**
   * Makes the check of {@code cluster up}, and adds the grants and accounts that it leaves to
   * later.
   */
  void checkServers() {
    for (StartCheck.Problem problem : StartCheck.findProblems(mysql)) {
      findings.add(
          problem.kind() == StartCheck.Kind.NO_DATABASE ? Severity.WARNING : Severity.ERROR,
          problem.address(),
          problem.message());
    }
    Futures.forEachConcurrently(
        sources.listServers(), StartCheck.MAX_CONCURRENT_CHECKS, this::checkServer);
  }

  List<String> listVersions() {
    return servers.values().stream()
        .map(Server::version)
        .distinct()
        .sorted(Comparator.comparingInt(MysqlVersion::id))
        .map(MysqlVersion::toString)
        .toList();
  }

  /** Omits a shard that is unreadable, and adds the cause to {@code tableFindings}. */
  NavigableMap<Integer, ShardSchema> readShards(Findings tableFindings) {
    NavigableMap<Integer, ShardSchema> schemas = new ConcurrentSkipListMap<>();
    Map<TableDefinition, TableDefinition> definitions = new ConcurrentHashMap<>();
    Futures.forEachConcurrently(
        IntStream.range(0, sources.shards().size()).boxed().toList(),
        StartCheck.MAX_CONCURRENT_CHECKS,
        number -> {
          MysqlSources.Shard shard = sources.shards().get(number);
          try {
            Address address =
                shard.servers().stream()
                    .filter(servers::containsKey)
                    .min(
                        Comparator.comparing(
                            server -> requireNonNull(servers.get(server)).isReadOnly()))
                    .orElseThrow(() -> new SQLException("no server has accepted the account"));
            schemas.put(
                number,
                ShardSchema.read(
                    createConnector(address, sources.user(), mysql.password()),
                    sources,
                    shard.database(),
                    definition -> definitions.computeIfAbsent(definition, _ -> definition)));
          } catch (SQLException | UnfollowableException | UncheckedIOException failure) {
            tableFindings.add(
                Severity.ERROR,
                "shard " + number,
                "its tables cannot be read: " + TopologyMonitor.describeFailure(failure));
          }
        });
    return schemas;
  }

  private void checkServer(Address address) {
    try (MysqlSession session =
        new MysqlSession(createConnector(address, sources.user(), mysql.password()))) {
      servers.put(
          address,
          new Server(session.getVersion(), !session.queryValue("SELECT @@read_only").equals("0")));
      addGrants(
          address,
          ServerRequirements.findObjectGrants(session, Set.of()),
          "to see triggers, views and routines");
      for (MysqlSources.Shard shard : sources.listShardsOn(address)) {
        addGrants(
            address,
            ServerRequirements.findRolloutGrants(session, shard.database()),
            "for rollouts");
      }
    } catch (SQLException failure) {
      findings.add(Severity.ERROR, address, TopologyMonitor.describeFailure(failure));
      if (failure.getErrorCode() != ACCESS_DENIED_ERROR) {
        return;
      }
    }
    mysql
        .accountPasswords()
        .forEach((account, password) -> checkAccount(address, account, password));
  }

  private void addGrants(Address address, List<String> grants, String purpose) {
    // Routers refuse every write on several shards whose triggers they cannot see.
    boolean needsTriggers = sources.shards().size() > 1 && !sources.accounts().isEmpty();
    grants.stream()
        .filter(grant -> !findings.hasError(address, grant))
        .forEach(grant ->
            findings.add(
                needsTriggers && grant.contains("TRIGGER") ? Severity.ERROR : Severity.WARNING,
                address,
                grant + " -- " + purpose));
  }

  private void checkAccount(Address address, String account, String password) {
    try (MysqlSession session = new MysqlSession(createConnector(address, account, password))) {
      for (MysqlSources.Shard shard : sources.listShardsOn(address)) {
        session.execute("USE " + SqlText.quoteIdentifier(shard.database()));
      }
    } catch (SQLException failure) {
      findings.add(
          Severity.ERROR,
          address,
          "create the account '"
              + account
              + "' with its password, and grant it the database: "
              + TopologyMonitor.describeFailure(failure));
    }
  }

  private MysqlConnector createConnector(Address address, String account, String password) {
    return new MysqlLogin(account, password, mysql.authority(), mysql.sslMode())
        .createConnector(address, SERVER_TIMEOUT);
  }
}
