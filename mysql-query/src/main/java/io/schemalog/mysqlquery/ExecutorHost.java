package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.pool.PinWarmer;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * What a server or a router gives the executors of one event loop.
 *
 * @param sharedLoop has the same thread as {@code loop}, and does not stop with one server
 * @param cutOffShards those whose executors report {@link ShardMonitor#isCutOff}
 */
public record ExecutorHost(
    EventLoop loop,
    NettyEventLoop sharedLoop,
    MysqlDialer dialer,
    ClusterDirectory directory,
    MemoryBudget memory,
    ServerPool.Share share,
    String hostName,
    BitSet cutOffShards) {
  private static final Executor CREDENTIAL_READER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("mysql-login").daemon().factory());

  public static ExecutorHost create(
      NettyEventLoop loop, MemoryBudget memory, ServerPool.Share share) {
    return new ExecutorHost(
        loop,
        loop.getRoot(),
        new MysqlDialer(loop.getThread(), CREDENTIAL_READER, loop.getDirectory()),
        loop.getDirectory(),
        memory,
        share,
        loop.getDirectory().config().getNode(NodeName.parse(loop.getLocalName())).address().host(),
        new BitSet());
  }

  ServerSet.Registry serverSets() {
    return sharedLoop.getAttachment(ServerSet.Registry.class, ServerSet.Registry::new);
  }

  PinWarmer getPinWarmer() {
    return sharedLoop.getAttachment(PinWarmer.class, () -> new PinWarmer(sharedLoop));
  }

  /** A host without a label is a zone of its own. */
  boolean sharesZone(Address server) {
    return hostName.equals(server.host()) || directory.config().shareZone(hostName, server.host());
  }

  QueryResponse.Colocation findColocation(int shard, Address primary) {
    List<Address> listed = getSources().shards().get(shard).servers();
    int primaryMembers = 0;
    int replicaMembers = 0;
    for (NodeName member : NodeName.serversOf(shard)) {
      String host = directory.config().getNode(member).address().host();
      if (host.equals(primary.host())) {
        primaryMembers |= 1 << member.member();
      } else if (listed.stream().anyMatch(server -> server.host().equals(host))) {
        replicaMembers |= 1 << member.member();
      }
    }
    return new QueryResponse.Colocation(0, primaryMembers, replicaMembers);
  }

  MysqlSources getSources() {
    return requireNonNull(directory.config().findMysql());
  }

  Settings getSettings() {
    return directory.config().settings();
  }
}
