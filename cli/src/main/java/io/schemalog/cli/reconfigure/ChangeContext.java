package io.schemalog.cli.reconfigure;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.protocol.admin.ConfigStore;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The connections and the stored configuration that the steps of one change share. */
final class ChangeContext {
  static final Duration STEP_TIMEOUT = Duration.ofMinutes(1);
  static final int MAX_CONCURRENT_SHARDS = 32;
  private static final int MAX_PROBLEMS_SHOWN = 20;

  /** MySQL refreshes {@code innodb_trx} only after 100 ms without a reader. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A function of a session on a shard's MySQL primary. */
  interface PrimaryQuery<T> {
    T run(MysqlSession session) throws SQLException;
  }

  final ClusterDirectory directory;
  final ControlClient control;
  final ConfigStore store;
  final ProgressReporter progress = new ProgressReporter();
  private final MysqlLogin login;
  private final NettyEventLoop loop;

  /**
   * The version that this command has last read or written, so that another's change is noticed.
   */
  private volatile ClusterConfig config;

  /** Reads the stored configuration, which needs a leader of shard 0. */
  ChangeContext(NettyEventLoop loop, MysqlLogin login) {
    this.directory = loop.getDirectory();
    this.control = new ControlClient(loop);
    this.store = new ConfigStore(loop);
    this.login = login;
    this.loop = loop;
    var _ = store.readConfig();
    this.config = directory.config();
  }

  ClusterConfig getConfig() {
    return config;
  }

  /** Omits the retired shards that a directory keeps. */
  MysqlSources getSources() {
    MysqlSources sources = requireNonNull(config.findMysql());
    return sources.withShards(sources.shards().subList(0, config.shardCount()));
  }

  /**
   * Stores {@code changed} on every joined shard, and returns those that have no leader in reach.
   */
  synchronized List<Integer> storeConfig(ClusterConfig changed) {
    config = store.writeConfig(changed);
    List<Integer> unreachedShards = store.copyToShards(config);
    ClusterInitializer.recordStoredConfig(directory);
    return unreachedShards;
  }

  /**
   * Waits until the routers that answer use the stored rules, for at most a lease. They poll for
   * them, and refuse the statements that a transition affects until then.
   */
  void awaitRouters() {
    RolloutClient routers = new RolloutClient(loop, config);
    List<NodeName> names = config.routers().stream().map(NodeConfig::name).toList();
    Deadline deadline = Deadline.after(ConfigRevision.LEASE_DURATION);
    while (!deadline.hasPassed()
        && routers.getRouterStatuses(names).values().stream()
            .anyMatch(status -> status.ruleVersion() < config.revision().version())) {
      Futures.sleep(POLL_INTERVAL);
    }
  }

  SourceStatus fetchStatus(int shard) {
    return control
        .callLeader(shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
        .status();
  }

  Address findPrimary(int shard) {
    SourceStatus status = fetchStatus(shard);
    return status.servers().stream()
        .filter(server ->
            server.role().equals("primary") && status.state() == SourceStatus.State.FOLLOWING)
        .map(server -> Address.parse(server.address()))
        .findFirst()
        .orElseThrow(() ->
            createFailure(
                "shard " + shard + " does not follow a MySQL primary; see 'schemalog status'"));
  }

  /** A zero {@code timeout} lets a statement take any time. */
  MysqlSession openSession(Address server, Duration timeout) throws SQLException {
    return new MysqlSession(login.createConnector(server, timeout));
  }

  <T> T queryPrimary(int shard, PrimaryQuery<T> query) {
    Address primary = findPrimary(shard);
    try (MysqlSession session = openSession(primary, Duration.ZERO)) {
      return query.run(session);
    } catch (SQLException e) {
      throw createFailure(
          "cannot query %s of shard %d: %s".formatted(primary, shard, e.getMessage()));
    }
  }

  /**
   * Applies {@code function} to the shards from {@code first} to before {@code end}, several at
   * once.
   */
  static <T> List<T> mapShards(int first, int end, IntFunction<T> function) {
    return Futures.mapConcurrently(
        IntStream.range(first, end).boxed().toList(), MAX_CONCURRENT_SHARDS, function::apply);
  }

  /** Waits until {@code shard} has saved what its primary has executed by now, and returns that. */
  GtidSet awaitSaved(int shard) {
    GtidSet executed = queryPrimary(shard, MysqlSession::queryExecutedSet);
    waitUntilNoProblem(
        STEP_TIMEOUT,
        () ->
            GtidSet.parse(fetchStatus(shard).savedGtids()).containsAll(executed)
                ? null
                : "shard " + shard + " has not saved all of its primary's transactions");
    return executed;
  }

  /**
   * Polls until {@code findProblem} returns null, and throws its last result after {@code timeout}.
   */
  void waitUntilNoProblem(Duration timeout, Supplier<@Nullable String> findProblem) {
    Deadline deadline = Deadline.after(timeout);
    for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
      if (deadline.hasPassed()) {
        throw createFailure(problem);
      }
      progress.report("Waiting: " + problem);
      Futures.sleep(POLL_INTERVAL);
    }
  }

  static CommandException createFailure(String message) {
    return new CommandException(ExitStatus.FAILURE, message);
  }

  /**
   * Throws if there are {@code problems}, with the first of them between {@code heading} and {@code
   * remedy}.
   */
  static void requireNoProblems(String heading, List<String> problems, String remedy) {
    if (!problems.isEmpty()) {
      int omittedCount = Math.max(0, problems.size() - MAX_PROBLEMS_SHOWN);
      throw createFailure(
          "%s:\n  %s%s\n%s"
              .formatted(
                  heading,
                  String.join("\n  ", problems.subList(0, problems.size() - omittedCount)),
                  omittedCount == 0 ? "" : "\n  and " + omittedCount + " more",
                  remedy));
    }
  }
}
