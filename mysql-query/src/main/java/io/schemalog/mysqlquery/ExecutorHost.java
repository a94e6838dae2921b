package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.BitSet;
import java.util.concurrent.Executor;

/**
 * What a server or a router gives the executors of one event loop.
 *
 * @param cutOffShards those whose executors report {@link ShardMonitor#isCutOff}
 */
public record ExecutorHost(
    EventLoop loop,
    MysqlDialer dialer,
    ClusterDirectory directory,
    MemoryBudget memory,
    ServerPool.Share share,
    String hostName,
    BitSet cutOffShards) {
  /** {@code worker} reads the credentials. */
  public static ExecutorHost create(
      NettyEventLoop loop, Executor worker, MemoryBudget memory, ServerPool.Share share) {
    return new ExecutorHost(
        loop,
        new MysqlDialer(loop.getThread(), worker, loop.getDirectory()),
        loop.getDirectory(),
        memory,
        share,
        loop.getDirectory().config().getNode(NodeName.parse(loop.getLocalName())).address().host(),
        new BitSet());
  }

  boolean sharesZone(Address server) {
    return directory.config().shareZone(hostName, server.host());
  }

  MysqlSources getSources() {
    return requireNonNull(directory.config().findMysql());
  }

  Settings getSettings() {
    return directory.config().settings();
  }
}
