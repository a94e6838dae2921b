package io.schemalog.binlog;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.primary.AgentContext;
import io.schemalog.agent.query.QueryService;
import io.schemalog.binlog.pending.DdlTail;
import io.schemalog.binlog.pending.PendingVersions;
import io.schemalog.binlog.pending.SavedSchema;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.mysqlquery.ExecutorHost;
import io.schemalog.mysqlquery.MysqlExecutor;
import io.schemalog.mysqlquery.pool.ReservationBudget;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.util.function.Supplier;

/** Hosts the executor of routers' statements in a member, whether that leads or not. */
final class RoutedQueries {
  private final MysqlExecutor executor;
  private final PendingVersions versions;
  private final DdlTail ddlLog;
  private final QueryService service;

  RoutedQueries(
      AgentContext context,
      ShardBackend.Environment environment,
      MysqlShard shard,
      Supplier<SavedSchema> saved) {
    this.ddlLog = new DdlTail(shard);
    this.versions =
        new PendingVersions(context.loop(), shard, saved, () -> context.state().getSystemRecords());
    this.executor =
        new MysqlExecutor(
            ExecutorHost.create(
                (NettyEventLoop) context.loop(),
                environment.worker(),
                context.memory(),
                // Routers prefer one member of a shard.
                new ServerPool.Share(
                    1,
                    NodeName.MEMBER_COUNT,
                    context.memory().getLimits().workingBytes() / shard.countServers(),
                    new ReservationBudget(1))),
            shard.shard(),
            versions,
            ddlLog,
            table -> context.state().getHistory().catalog().find(table));
    this.service =
        new QueryService(
            context.loop(),
            context.memory(),
            shard.directory().config().settings().get(Settings.QUERY_TIMEOUT),
            () -> 0,
            executor);
  }

  void register(ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics) {
    versions.start();
    service.register(services, datagrams, metrics);
  }

  void drain(Runnable onDrained) {
    service.drain(onDrained);
  }

  void close() {
    executor.close();
    versions.close();
    ddlLog.close();
  }
}
