package io.schemalog.router;

import io.netty.handler.ssl.SslContext;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.monitoring.MonitoringServer;
import io.schemalog.monitoring.PollScheduler;
import io.schemalog.monitoring.ProcessMetrics;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.mysql.server.ServerLimits;
import io.schemalog.mysqlquery.MysqlExecutor;
import io.schemalog.mysqlquery.pool.ReservationBudget;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.protocol.transport.TimeSlice;
import io.schemalog.protocol.transport.TlsHandler;
import io.schemalog.protocol.transport.TrafficCounters;
import io.schemalog.protocol.transport.TunnelSelector;
import io.schemalog.rollout.RolloutService;
import io.schemalog.router.executor.DdlLogs;
import io.schemalog.router.executor.LocalExecutors;
import io.schemalog.router.forwarding.ForwardingWarmUp;
import io.schemalog.router.merge.ResultMerge;
import io.schemalog.router.metadata.MetadataService;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingMetrics;
import io.schemalog.router.routing.shard.RoutingSettings;
import io.schemalog.router.session.SessionContext;
import io.schemalog.router.session.local.SessionRegistry;
import io.schemalog.router.statistics.RouterStatistics;
import io.schemalog.router.usage.RouterUsage;
import io.schemalog.router.web.StatusPage;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.SchemaSubscriber;
import io.schemalog.tracker.SchemaTimestamps;
import io.schemalog.tracker.ShardView;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a router. One control loop runs the tracker, rollouts and HTTP; each query loop owns
 * its client connections and its own server connections, and reads the tracker's view without
 * locks.
 */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  private static final int TIMESTAMP_COUNT = 16_384;

  /** Clients are refused, and so use other routers, until the views arrive or for this long. */
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(3);

  private Router() {}

  /** Starts the router's daemon threads, and returns once it listens on all its ports. */
  static void start(ClusterDirectory directory, NodeName name) {
    if (name.isServer()) {
      throw new IllegalArgumentException(name + " is not a router");
    }
    ClusterConfig config = directory.config();
    Address address = config.getNode(name).address();
    NettyEventLoop controlLoop = createLoop(directory, name, "control");
    TunnelSelector tunnels = new TunnelSelector(controlLoop);
    tunnels.addLoop(controlLoop);
    SchemaSubscriber tracker = new SchemaSubscriber(controlLoop, config.getJoinedShardCount());
    SchemaTimestamps timestamps = recordTimestamps(tracker.view());
    ShardMonitor shardMonitor =
        new ShardMonitor(tracker.view(), controlLoop, InstantSource.system());
    var _ = tracker.view().getRestoreNotice().thenAccept(Router::haltAfterRestore);
    tracker.start();
    new LeaderSearch(controlLoop, tracker.view(), tunnels).scheduleCheck();
    RouterUsage usage =
        new RouterUsage(
            directory.getUsageFile(name),
            Runtime.getRuntime().maxMemory(),
            getQueryThreadCount(config, name),
            config.servers().stream().mapToInt(NodeConfig::generation).min().orElseThrow(),
            config.restoreIds().current());
    List<QueryRouter> routers = new ArrayList<>();
    RolloutService rollouts =
        new RolloutService(
            controlLoop,
            name,
            tracker,
            usage::collectUsage,
            table -> routers.getFirst().fetchReservedKey(table));

    MysqlSources sources = config.findMysql();
    PlanCache plans = new PlanCache();
    RoutingMetrics metrics = new RoutingMetrics();
    RouterStatistics statistics =
        new RouterStatistics(name.toString(), Runtime.getRuntime().maxMemory());

    SessionRegistry sessionRegistry = createSessionRegistry(controlLoop, config, name);
    // One thread, so that only one large result at a time has working copies.
    Executor resultWorker =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name(name + "-results").daemon().factory());
    MysqlServer mysql = createMysqlServer(directory, resultWorker);
    MetadataService metadata =
        new MetadataService(
            name + "-metadata",
            MetadataService.Limits.forHeap(
                config.settings().get(Settings.QUERY_TIMEOUT), Runtime.getRuntime().maxMemory()));
    List<TrafficCounters> traffic = new ArrayList<>(List.of(controlLoop.getTraffic()));
    List<ClientAcceptor.QueryLoop> queryLoops = new ArrayList<>();
    DdlLogs ddlLogs = new DdlLogs(directory);
    ReservationBudget reservations = new ReservationBudget(getQueryThreadCount(config, name));

    for (int index = 0; index < getQueryThreadCount(config, name); index++) {
      NettyEventLoop loop = createLoop(directory, name, "query" + index);
      if (sources == null) {
        // On MySQL, each of a shard's servers runs statements.
        tunnels.addLoop(loop);
      }
      TimeSlice.shorten(loop);
      PollScheduler.addLoop(loop);
      RoutingContext context =
          new RoutingContext(
              loop,
              DatagramEndpoint.open(loop, name),
              tracker,
              plans,
              RoutingSettings.of(
                  config.getDatabase(),
                  config.getJoinedShardCount(),
                  config.settings(),
                  shard -> findLocalMember(directory.config(), shard, name),
                  server -> findProcess(directory.config(), server)),
              metrics,
              mysql.getBufferBudget(),
              resultWorker);
      QueryRouter router = new QueryRouter(context, new SecureRandom().nextLong());
      LocalExecutors executors =
          LocalExecutors.createIfEnabled(
              loop, getQueryThreadCount(config, name), ddlLogs, reservations);
      if (executors != null) {
        router.useLocalExecutors(executors);
      }
      routers.add(router);
      traffic.add(loop.getTraffic());
      queryLoops.add(
          new ClientAcceptor.QueryLoop(
              loop.getThread(),
              new SessionContext(
                  router,
                  rollouts,
                  metadata,
                  usage.createRecorder(loop),
                  statistics.createRecorder(loop),
                  sessionRegistry,
                  sources)));
    }
    CompletableFuture<Void> warmUp = new CompletableFuture<>();
    RuleFollower rules =
        sources == null
            ? null
            : new RuleFollower(
                controlLoop,
                config,
                tracker,
                queryLoops.stream().map(ClientAcceptor.QueryLoop::sessions).toList());
    if (rules != null) {
      rules.start();
      warmUp.complete(null);
    } else {
      routers.forEach(QueryRouter::start);
      new WarmUp(tracker.view(), queryLoops, () -> mysql.getConnectionCount() > 0, warmUp).start();
    }
    if (sources == null) {
      PlannerWarmUp.run();
    } else if (!sources.accounts().isEmpty()) {
      ForwardingWarmUp.run();
      Stream.of(
              MysqlServer.class,
              SessionContext.class,
              QueryRouter.class,
              MysqlExecutor.class,
              ResultMerge.class)
          .forEach(ClassPreloader::loadPackage);
    }
    // The JDK reads its time zone file once, and never again after a lack of file descriptors.
    var _ = ZoneId.getAvailableZoneIds();
    ViewHealth health = new ViewHealth(tracker.view());
    health.waitUntilServing(VIEW_TIMEOUT);
    if (health.findProblem().isEmpty()) {
      warmUp.join();
    }
    Supplier<Optional<String>> findProblem =
        () ->
            health
                .findProblem()
                .or(() -> rules == null ? Optional.empty() : rules.findProblem())
                .or(() -> warmUp.isDone() ? Optional.empty() : Optional.of("warming up"));
    ClientAcceptor acceptor = ClientAcceptor.listen(address.resolve(), mysql, queryLoops);
    usage.startSaving();
    Runnable shutdown =
        () -> {
          acceptor.drainConnections();
          usage.close();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "shutdown"));

    MetricRegistry registry = new MetricRegistry();
    ProcessMetrics.register(registry, directory, traffic);
    metrics.register(registry);
    statistics.register(registry);
    registry.addGauge("router_connections", "Open client connections.", mysql::getConnectionCount);
    registry.addGauge(
        "router_working_bytes",
        "The memory that long statements, large results and prepared statements have reserved.",
        () -> (double) mysql.getReservedBytes());
    registry.addGauge("router_cached_plans", "Plans in the cache.", plans::countPlans);
    registry.addGauge(
        "router_tunneled_servers",
        "Servers that this router reaches only through another server of their shard.",
        tunnels::countTunnels);
    health.register(registry);
    rollouts.getMetrics().register(registry);
    DriftMonitor driftMonitor =
        new DriftMonitor(
            tracker.view(),
            () -> directory.config().getPlacement(),
            rollouts.getMetrics()::getUnfinished,
            rollouts::readStep,
            rollouts::findEqualTables,
            InstantSource.system());
    driftMonitor.start(registry);
    MonitoringServer monitoring =
        new MonitoringServer(
            registry,
            () ->
                acceptor.isListening() ? findProblem.get() : Optional.of("the router is stopping"));
    monitoring.addTextRoute(SchemaTimestamps.HTTP_PATH, timestamps::formatLines);
    new StatusPage(name, controlLoop, shardMonitor, driftMonitor, rollouts).register(monitoring);
    monitoring.listen(controlLoop, name);

    ServiceRegistry services = new ServiceRegistry();
    rollouts.register(
        services,
        findProblem,
        () -> rules == null ? 0 : rules.getVersion(),
        sessionRegistry::interruptLocalQuery,
        statistics::handleRequest);
    controlLoop.listen(name, services);
    rollouts.start();
    LOG.info("{} accepts MySQL connections at {}", name, address);
  }

  /**
   * With few shards, a busy loop sends many queries in each write to a server. With many shards it
   * cannot, and saturates at a third of the rate; see journal/router-transport.md. Two loops on one
   * core would only halve the batches.
   */
  private static int getQueryThreadCount(ClusterConfig config, NodeName name) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int mysqlCount = 1;
    if (config.executesInServers()) {
      String host = config.getNode(name).address().host();
      long sharerCount =
          config.routers().stream().filter(router -> router.address().host().equals(host)).count();
      mysqlCount = (int) Math.min(4, coreCount / 4 / sharerCount);
    } else if (config.findMysql() != null) {
      mysqlCount =
          Math.min(ClusterConfig.MAX_EXECUTING_THREAD_COUNT / config.routerCount(), coreCount / 4);
    }
    return config
        .settings()
        .get(Settings.ROUTER_THREADS)
        .orElse(Math.max(config.hasManyShards() && coreCount > 1 ? 2 : 1, mysqlCount));
  }

  /** The router or the shard may have been removed, and is then about to stop. */
  private static int findLocalMember(ClusterConfig config, int shard, NodeName router) {
    return config.hasNode(router) && shard < config.shardCount()
        ? config.findLocalMember(shard, router)
        : -1;
  }

  private static NodeName findProcess(ClusterConfig config, NodeName server) {
    return config.hasNode(server) ? config.getProcesses().getFirstNode(server) : server;
  }

  /** Skips the shutdown hook, which would go on answering from the lost history. */
  private static void haltAfterRestore(String notice) {
    LOG.error("exiting, because {}; start this router again to load the restored schema", notice);
    Runtime.getRuntime().halt(1);
  }

  private static SchemaTimestamps recordTimestamps(ClusterView view) {
    SchemaTimestamps timestamps = new SchemaTimestamps(TIMESTAMP_COUNT, InstantSource.system());
    view.addListener(shard -> {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        timestamps.addIndex(shard, shardView.schemaIndex());
      }
    });
    return timestamps;
  }

  private static SessionRegistry createSessionRegistry(
      NettyEventLoop controlLoop, ClusterConfig config, NodeName name) {
    RolloutClient client = new RolloutClient(controlLoop, config);
    return new SessionRegistry(request ->
        controlLoop.getDirectory().config().routers().stream()
            .map(NodeConfig::name)
            .filter(router -> !router.equals(name))
            .map(router -> client.interruptQuery(router, request))
            .toList());
  }

  private static NettyEventLoop createLoop(ClusterDirectory directory, NodeName name, String job) {
    return new NettyEventLoop(
        new IoThread(name + "-" + job), directory, Credential.NODE, name.toString());
  }

  private static MysqlServer createMysqlServer(ClusterDirectory directory, Executor resultWorker) {
    String applicationPassword = directory.getSecret(Credential.APPLICATION);
    SslContext ssl = directory.usesTls() ? directory.getServerSslContext() : null;
    return new MysqlServer(
        user ->
            directory.config().listAccounts().contains(user)
                ? directory.listAccountPasswords(user)
                : user.equals(ClusterDirectory.APPLICATION_USER)
                    ? List.of(applicationPassword)
                    : List.of(),
        ssl == null ? null : () -> new TlsHandler(ssl),
        ServerLimits.DEFAULT,
        resultWorker);
  }
}
