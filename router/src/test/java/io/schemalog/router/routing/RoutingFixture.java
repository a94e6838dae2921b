package io.schemalog.router.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Service;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingMetrics;
import io.schemalog.router.routing.shard.RoutingSettings;
import io.schemalog.router.routing.standin.RoutedStatement;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.ResultColumn;
import io.schemalog.tracker.SchemaSubscriber;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A real router and tracker over two shards of {@link ScriptedQueryServer}s, in simulated time. */
final class RoutingFixture {
  static final Target PRIMARY = new Target(0, false);
  static final Target REPLICA = new Target(0, true);
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  private static final int SHARD_COUNT = 2;

  final InMemoryLoop loop = new InMemoryLoop(this::acceptConnection);
  final QueryRouter router;
  long shortCommandBytes;
  private final Map<NodeName, ScriptedQueryServer> servers = new TreeMap<>();
  private final PlanCache plans = new PlanCache();
  private long lastLogIndex;

  RoutingFixture() {
    this(Settings.DEFAULTS);
  }

  RoutingFixture(Settings clusterSettings) {
    this(clusterSettings, _ -> {});
  }

  /** {@code setUp} receives the primary of shard 1 before the router starts. */
  RoutingFixture(Settings clusterSettings, Consumer<ScriptedQueryServer> setUp) {
    this(clusterSettings, setUp, -1);
  }

  /** {@code localMember} is in the router's zone. */
  RoutingFixture(Settings clusterSettings, Consumer<ScriptedQueryServer> setUp, int localMember) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      NodeName.serversOf(shard)
          .forEach(name -> servers.put(name, new ScriptedQueryServer(loop, name)));
      applySilently(shard, "CREATE TABLE item (id INT PRIMARY KEY, a INT)");
    }
    setUp.accept(getServer(1, 0));
    servers.values().forEach(server -> server.publisher.start());
    SchemaSubscriber tracker = new SchemaSubscriber(loop, SHARD_COUNT);
    tracker.start();
    RoutingSettings settings =
        RoutingSettings.of(
            "orders",
            SHARD_COUNT,
            clusterSettings.with("query_timeout", "10s"),
            _ -> localMember,
            server -> NodeName.server(0, server.member()));
    router =
        new QueryRouter(
            new RoutingContext(
                loop,
                loop,
                tracker,
                plans,
                settings,
                new RoutingMetrics(),
                new ConnectionBudget(1 << 20),
                loop),
            42);
    router.start();
    loop.runFor(Duration.ofSeconds(2));
  }

  ScriptedQueryServer getServer(int shard, int member) {
    return servers.get(NodeName.server(shard, member));
  }

  /** Applies {@code ddl} on a shard's servers without notifying the router; returns its index. */
  long applySilently(int shard, String ddl) {
    SchemaHistory before = getServer(shard, 0).history;
    List<TableChange> changes =
        DdlResolver.parse(ddl, DdlRules.forCluster(SHARD_COUNT))
            .resolve(before.getVersionsAt(before.schemaPosition().index()), Instant.EPOCH);
    LogPosition position = new LogPosition(shard, 1, ++lastLogIndex);
    SchemaHistory after =
        before.apply(new SchemaChange("change" + position, ddl, null, changes), position);
    NodeName.serversOf(shard).forEach(name -> servers.get(name).history = after);
    return position.index();
  }

  /** Applies {@code ddl} and waits for the heartbeats that bring it to the router. */
  void apply(int shard, String ddl) {
    applySilently(shard, ddl);
    loop.runFor(Duration.ofSeconds(5));
  }

  CompletableFuture<Outcome> execute(Target target, String sql) {
    return execute(target, null, sql);
  }

  CompletableFuture<Outcome> execute(Target target, Transaction transaction, String sql) {
    CompletableFuture<Outcome> outcome = submit(target, transaction, sql);
    loop.runFor(Duration.ZERO);
    return outcome;
  }

  /** Passes a statement to the router within the loop's current iteration. */
  CompletableFuture<Outcome> submit(Target target, Transaction transaction, String sql) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    RoutedStatement.execute(
        router,
        parseQuery(sql),
        new QueryOptions(target, transaction, false, shortCommandBytes),
        result -> assertThat(outcome.complete(result)).isTrue());
    return outcome;
  }

  Query parseQuery(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    return new QueryParser(plans, InstantSource.fixed(Instant.EPOCH)).parse(text, 0, text.length);
  }

  static void assertFailed(CompletableFuture<Outcome> outcome, SqlError expected) {
    assertThat(outcome.getNow(null))
        .isInstanceOfSatisfying(
            Outcome.Failed.class, failed -> assertThat(failed.error().error()).isEqualTo(expected));
  }

  static void assertColumns(CompletableFuture<Outcome> outcome, String... expected) {
    assertThat(outcome.getNow(null))
        .isInstanceOfSatisfying(
            Outcome.Rows.class,
            rows ->
                assertThat(rows.plan().columns())
                    .extracting(ResultColumn::name)
                    .containsExactly(expected));
  }

  private ConnectionHandler<?> acceptConnection(NodeName node, Service service) {
    ScriptedQueryServer server = servers.get(node);
    return service == Service.QUERY ? server : server.publisher.newConnectionHandler();
  }
}
