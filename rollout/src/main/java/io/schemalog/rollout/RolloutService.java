package io.schemalog.rollout;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.HeapLimits;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.StatisticsClient;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.rollout.context.AliasAnnouncingCaller;
import io.schemalog.rollout.context.KeyReservingCaller;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.VirtualThreadScheduler;
import io.schemalog.rollout.driver.RolloutController;
import io.schemalog.rollout.driver.RolloutMetrics;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.rollout.script.ParsedScript;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.script.ShardAgreement;
import io.schemalog.rollout.script.ShardMigration;
import io.schemalog.rollout.script.ShardRevert;
import io.schemalog.rollout.store.RolloutStore;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.SchemaSubscriber;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A router's entry point for schema changes: from its sessions, and from operators' commands. */
public final class RolloutService implements SchemaChangeService {
  private static final int MAX_SHARDS_PER_SERVER = 8;
  private static final Logger LOG = LoggerFactory.getLogger(RolloutService.class);
  private static final Executor THREADS = Thread::startVirtualThread;

  /** An upper bound on what a request has besides its script. */
  private static final int REQUEST_HEADER_BYTES = 1024;

  private final NettyEventLoop loop;
  private final SchemaSubscriber tracker;
  private final ClusterView view;
  private final RolloutClient routerClient;
  private final RolloutContext context;
  private final RolloutStore store;
  private final RolloutController controller;
  private final RolloutCommands commands;
  private final Function<List<UsageSubject>, RouterResponse.Usage> usageSource;

  public RolloutService(
      NettyEventLoop controlLoop,
      NodeName router,
      SchemaSubscriber tracker,
      Function<List<UsageSubject>, RouterResponse.Usage> usageSource,
      ToLongFunction<String> reservedKeySource) {
    this.usageSource = usageSource;
    loop = controlLoop;
    this.tracker = tracker;
    this.view = tracker.view();
    routerClient = new RolloutClient(controlLoop, controlLoop.getDirectory().config());
    ControlClient control = new ControlClient(controlLoop);
    MysqlSources mysql = controlLoop.getDirectory().config().findMysql();
    context =
        new RolloutContext(
            mysql != null
                ? new AliasAnnouncingCaller(control::callLeader, this::announceChange)
                : new KeyReservingCaller(control::callLeader, reservedKeySource),
            shard -> control.getStatuses(NodeName.serversOf(shard)),
            view::findDefinition,
            new VirtualThreadScheduler(
                () -> getShardLimit(controlLoop.getDirectory().config().findMysql())),
            mysql == null ? null : mysql.database(),
            () -> RolloutContext.Layout.of(controlLoop.getDirectory().config()));
    store = new RolloutStore(context);
    StatisticsClient statistics = new StatisticsClient(controlLoop);
    controller =
        new RolloutController(
            context,
            store,
            router,
            Runtime.getRuntime().maxMemory(),
            controlLoop.getDirectory().config().settings().get(Settings.QUERY_TIMEOUT),
            (request, timeout) ->
                statistics.fetchTraffic(
                    controlLoop.getDirectory().config().routers().stream()
                        .map(NodeConfig::name)
                        .toList(),
                    request,
                    timeout));
    commands = new RolloutCommands(context, store, controller);
  }

  /** Offers the {@link RouterRequest}s; the suppliers are called on the control loop. */
  public void register(
      ServiceRegistry services,
      Supplier<Optional<String>> healthProblem,
      IntSupplier ruleVersion,
      Function<RouterRequest.InterruptQuery, CompletableFuture<RouterResponse.Interruption>>
          queryInterrupter,
      Function<RouterRequest.StatisticsRequest, CompletableFuture<RouterResponse>> statistics) {
    RouterRequest.PROTOCOL.register(
        services,
        new RpcProtocol.Handler<>() {
          @Override
          public void handleRequest(RouterRequest request, Consumer<RouterResponse> responder) {
            if (request instanceof RouterRequest.GetStatus) {
              responder.accept(
                  new RouterResponse.Status(
                      ProcessHandle.current().pid(),
                      healthProblem.get().orElse(null),
                      ruleVersion.getAsInt()));
            } else if (request instanceof RouterRequest.InterruptQuery interrupt) {
              queryInterrupter.apply(interrupt).thenAcceptAsync(responder, loop);
            } else if (request instanceof RouterRequest.StatisticsRequest query) {
              statistics.apply(query).thenAcceptAsync(responder, loop);
            } else {
              CompletableFuture.supplyAsync(() -> handleCommand(request), THREADS)
                  .thenAcceptAsync(responder, loop);
            }
          }

          @Override
          public @Nullable RouterResponse findSizeRefusal(int length) {
            return length - REQUEST_HEADER_BYTES <= HeapLimits.MAX_STATEMENT_BYTES
                ? null
                : new RouterResponse.Failed(
                    "the script exceeds the limit of %d bytes; split it into several rollouts, or raise router_heap"
                        .formatted(HeapLimits.MAX_STATEMENT_BYTES));
          }
        });
  }

  public RolloutMetrics getMetrics() {
    return controller.getMetrics();
  }

  /** Starts to watch for rollouts that have lost their driver. */
  public void start() {
    controller.startWatchingLeases();
  }

  /**
   * Returns the unfinished and the recent rollouts, oldest first. Blocks.
   *
   * @param aliasRolloutIds the rollouts whose aliases still exist
   */
  public List<RolloutReport> listReports(Set<String> aliasRolloutIds) {
    return RolloutReporter.listReports(store, aliasRolloutIds);
  }

  /** Returns the tables of those {@code drifts} that MySQL shows as equal. Blocks. */
  public Set<String> findEqualTables(Collection<TableDrift> drifts) {
    return context.followsMysql()
        ? new MysqlDrift(context.control()).findEqualTables(drifts)
        : Set.of();
  }

  /** Reads what rollout {@code id} has saved on {@code shard}. Blocks. */
  public ShardStep readStep(String id, int shard) {
    return new ShardStep(
        shard,
        ShardRevert.fetchChanges(context, shard, id).changes().stream()
            .filter(change -> id.equals(change.rolloutId()))
            .toList(),
        store.findAgreement(id).orElse(new ShardAgreement(Map.of())));
  }

  /** Blocks. */
  public TrafficPlot getTrafficPlot(String id) {
    return store.getTrafficPlot(id);
  }

  /** Throws a {@link RolloutException} if no rollout has this {@code id}. Blocks. */
  public RolloutContent getContent(String id) {
    return RolloutContent.of(store.getSpec(id));
  }

  @Override
  public CompletableFuture<Void> applyToShard(int shard, String sql) {
    return runStatement(() -> {
      ParsedScript script =
          ParsedScript.parse(
              List.of(new RolloutSpec.Statement(0, sql)),
              DdlRules.forCluster(context.shardCount()));
      ShardMigration migration =
          new ShardMigration(context, shard, script, null, 0, /* allowBreaking= */ true);
      try {
        migration.applyAlone(view::listDefinitions);
      } catch (UncheckedIOException e) {
        throw migration.hasSentChange()
            ? e
            : new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
      }
    });
  }

  @Override
  public CompletableFuture<Void> applyToAllShards(String sql, BooleanSupplier isDisconnected) {
    return runStatement(() -> commands.runStatement(sql, isDisconnected));
  }

  @Override
  public CompletableFuture<Void> applyOnMysql(
      String sql,
      List<Integer> shards,
      Map<String, String> variables,
      BooleanSupplier isDisconnected) {
    return runStatement(() -> commands.runStatement(sql, shards, variables, isDisconnected));
  }

  private static CompletableFuture<Void> runStatement(Runnable statement) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture.runAsync(statement, THREADS)
        .whenComplete((_, failure) -> {
          if (failure == null) {
            result.complete(null);
          } else if (failure.getCause() instanceof SqlException error) {
            result.completeExceptionally(error);
          } else {
            LOG.warn("the outcome of a schema change is unknown", failure);
            result.completeExceptionally(
                new SqlException(
                    SqlError.OUTCOME_UNKNOWN,
                    "The change may still be saved: " + failure.getMessage(),
                    failure));
          }
        });
    return result;
  }

  private RouterResponse handleCommand(RouterRequest request) {
    try {
      return dispatchCommand(request, commands);
    } catch (RolloutException e) {
      return new RouterResponse.Failed(String.valueOf(e.getMessage()), e.getAffected());
    } catch (SqlException | UncheckedIOException e) {
      return new RouterResponse.Failed(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.error("a rollout command failed", e);
      return new RouterResponse.Failed(e.toString());
    }
  }

  private RouterResponse dispatchCommand(RouterRequest request, RolloutCommands handler) {
    return switch (request) {
      case RouterRequest.StartRollout start -> handler.start(start);
      case RouterRequest.ListRollouts _ -> new RouterResponse.Rollouts(store.list(), List.of());
      case RouterRequest.GetRollout get -> describe(store.get(get.id()).rollout());
      case RouterRequest.PauseRollout pause -> describe(handler.pause(pause.id()));
      case RouterRequest.ResumeRollout resume -> describe(handler.resume(resume));
      case RouterRequest.CancelRollout cancel -> describe(handler.cancel(cancel.id()));
      case RouterRequest.RevertRollout revert -> handler.revert(revert);
      case RouterRequest.CompleteRollout complete ->
          handler.complete(complete.id(), complete.dryRun(), complete.mayQueue());
      case RouterRequest.PreviewRevert preview -> handler.previewRevert(preview);
      case RouterRequest.UsageChecked checked ->
          dispatchCommand(checked.command(), handler.withUsageRequirement(checked.requirement()));
      case RouterRequest.CatchUp(int shard, long schemaIndex) -> {
        var _ = tracker.catchUp(shard, schemaIndex).join();
        yield new RouterResponse.Rollouts(List.of(), List.of());
      }
      case RouterRequest.GetUsage get -> usageSource.apply(get.subjects());
      case RouterRequest.GetStatus _,
          RouterRequest.InterruptQuery _,
          RouterRequest.StatisticsRequest _ ->
          throw new IllegalArgumentException(request + " is not a command");
    };
  }

  private void announceChange(RouterRequest.CatchUp request) {
    ClusterConfig config = loop.getDirectory().config();
    routerClient.announceChange(config.routers().stream().map(NodeConfig::name).toList(), request);
  }

  private static RouterResponse describe(Rollout rollout) {
    return new RouterResponse.Rollouts(List.of(rollout), List.of());
  }

  /** Each shard that is being checked or changed takes several connections of its MySQL primary. */
  private static int getShardLimit(@Nullable MysqlSources mysql) {
    return mysql != null
            && mysql.listServers().stream()
                .anyMatch(server -> mysql.listShardsOn(server).size() > MAX_SHARDS_PER_SERVER)
        ? MAX_SHARDS_PER_SERVER
        : Integer.MAX_VALUE;
  }
}
