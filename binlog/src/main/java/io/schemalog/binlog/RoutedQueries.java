package io.schemalog.binlog;

import static java.util.stream.Collectors.groupingBy;

import io.schemalog.agent.AgentProcess;
import io.schemalog.agent.leader.AgentContext;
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
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.util.List;
import java.util.function.Supplier;

/** Hosts the executor of routers' statements in a member, whether that leads or not. */
final class RoutedQueries {
  private final MysqlExecutor executor;
  private final PendingVersions versions;
  private final DdlTail ddlLog;
  private final QueryService service;

  RoutedQueries(AgentContext context, MysqlShard shard, Supplier<SavedSchema> saved) {
    this.ddlLog = new DdlTail(shard);
    this.versions =
        new PendingVersions(context.loop(), shard, saved, () -> context.state().getSystemRecords());
    this.executor =
        new MysqlExecutor(
            ExecutorHost.create(
                (NettyEventLoop) context.loop(),
                context.memory(),
                computeShare(shard, context.memory().getLimits().workingBytes())),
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

  /** Each event loop with a member of a shard on the same MySQL servers has one pool for them. */
  private static ServerPool.Share computeShare(MysqlShard shard, long workingBytes) {
    ClusterConfig config = shard.directory().config();
    List<Address> servers = shard.getListedServers();
    List<NodeName> members =
        config.servers().stream()
            .map(NodeConfig::name)
            .filter(member ->
                shard
                    .getSources()
                    .shards()
                    .get(member.shard())
                    .servers()
                    .contains(servers.getFirst()))
            .toList();
    int poolCount = 0;
    for (List<NodeName> sharers :
        members.stream().collect(groupingBy(config.getProcesses()::getFirstNode)).values()) {
      int serverCount = config.getProcesses().getNodesOfProcess(sharers.getFirst()).size();
      poolCount += Math.min(sharers.size(), AgentProcess.getMaxLoopCount(config, serverCount));
    }
    return new ServerPool.Share(
        // Routers prefer one member of a shard.
        Math.min(poolCount, members.size() / NodeName.MEMBER_COUNT),
        poolCount,
        workingBytes * members.size() / poolCount / servers.size(),
        new ReservationBudget(1));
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
