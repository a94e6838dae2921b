package io.schemalog.router.executor;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.agent.query.QueryService;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.DdlLog;
import io.schemalog.mysqlquery.ExecutorHost;
import io.schemalog.mysqlquery.MysqlExecutor;
import io.schemalog.mysqlquery.VersionResolver;
import io.schemalog.mysqlquery.pool.ReservationBudget;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates one query loop's executors. See journal/executor-placement.md. */
public final class LocalExecutors {
  private final ExecutorHost host;
  private final LoopbackQueue queue;
  private final DdlLogs ddlLogs;

  private LocalExecutors(ExecutorHost host, DdlLogs ddlLogs) {
    this.ddlLogs = ddlLogs;
    this.host = host;
    this.queue = new LoopbackQueue(host.loop());
  }

  /**
   * Returns null if the shards' servers are to execute the statements of this router.
   *
   * @param ddlLogs which the router's loops share
   * @param reservations which they share too
   */
  public static @Nullable LocalExecutors createIfEnabled(
      NettyEventLoop loop, int loopsPerRouter, DdlLogs ddlLogs, ReservationBudget reservations) {
    ClusterDirectory directory = loop.getDirectory();
    int loopCount = loopsPerRouter * directory.config().routers().size();
    boolean isEnabled =
        switch (directory.config().settings().get(Settings.QUERY_EXECUTORS)) {
          case ROUTERS -> true;
          case SERVERS -> false;
          case AUTO ->
              !directory.config().executesInServers()
                  && loopCount <= ClusterConfig.MAX_EXECUTING_THREAD_COUNT
                  && Files.isReadable(ClusterDirectory.getMysqlPasswordFile(directory.path()));
        };
    MysqlSources sources = directory.config().findMysql();
    if (!isEnabled || sources == null) {
      return null;
    }
    int serverCount = sources.listServers().size();
    MemoryLimits limits = MemoryLimits.forHeap(Runtime.getRuntime().maxMemory());
    MemoryBudget memory =
        new MemoryBudget(
            new MemoryLimits(
                0, 0, limits.workingBytes() / loopsPerRouter, limits.statementBytes()));
    return new LocalExecutors(
        ExecutorHost.create(
            loop,
            memory,
            new ServerPool.Share(
                loopCount,
                loopCount,
                memory.getLimits().workingBytes() / serverCount,
                reservations)),
        ddlLogs);
  }

  /** Returns whether a server's executor may reach a primary of {@code shard} that this cannot. */
  public boolean isCutOff(int shard) {
    return host.cutOffShards().get(shard);
  }

  /** Returns the function that connects a handler to a new executor of {@code shard}. */
  public Function<ConnectionHandler<QueryMessage>, Connection<QueryMessage>> createExecutor(
      int shard, VersionResolver versions, Function<String, @Nullable TableDefinition> history) {
    DdlLog ddlLog = ddlLogs.getLog(shard);
    MysqlExecutor executor = new MysqlExecutor(host, shard, versions, ddlLog, history);
    if (!requireNonNull(host.directory().config().findMysql()).accounts().isEmpty()) {
      // Its first statement then finds the servers' roles known, and needs no Schemalog server.
      host.loop().execute(executor::startIfNeeded);
    }
    QueryService service =
        new QueryService(
            host.loop(),
            host.memory(),
            host.directory().config().settings().get(Settings.QUERY_TIMEOUT),
            () -> 0,
            executor);
    return client -> queue.connect(client, service.newConnectionHandler());
  }
}
