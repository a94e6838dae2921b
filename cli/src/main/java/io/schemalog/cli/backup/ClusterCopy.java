package io.schemalog.cli.backup;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Copies all shards of a running cluster. The positions are chosen after the bulk of the data is
 * copied, so that they follow every checkpoint and are as recent as possible.
 */
final class ClusterCopy implements AutoCloseable {
  private static final int MAX_CONCURRENT_SHARDS = 8;
  private static final int MAX_PASS_COUNT = 5;
  private static final Duration CUT_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterConfig config;
  private final ControlClient control;
  private final RpcClient<BackupRequest, BackupResponse> rpc;
  private final List<Integer> shards;
  private final Set<NodeName> silentServers = ConcurrentHashMap.newKeySet();
  private final List<ShardCopy> copies = new ArrayList<>();

  ClusterCopy(NettyEventLoop loop) {
    config = loop.getDirectory().config();
    control = new ControlClient(loop);
    rpc = new RpcClient<>(loop, BackupRequest.PROTOCOL);
    shards = IntStream.range(0, config.shardCount()).boxed().toList();
  }

  /**
   * Returns the server from which to copy each shard: the replica that routers do not query, or the
   * primary if that one is silent.
   */
  List<NodeName> selectSources() {
    List<NodeName> servers = config.servers().stream().map(NodeConfig::name).toList();
    silentServers.addAll(servers);
    silentServers.removeAll(control.getStatuses(servers).keySet());
    return Futures.mapConcurrently(shards, MAX_CONCURRENT_SHARDS, this::selectSource);
  }

  private NodeName selectSource(int shard) {
    NodeName primary = control.findLeader(shard);
    NodeName replica = NodeName.server(shard, NodeName.getStreamMember(primary.member()));
    return silentServers.contains(replica) ? primary : replica;
  }

  /**
   * Writes the shards' directories in {@code backup}, and returns the positions that they end at.
   */
  List<LogPosition> copyShards(List<NodeName> sources, Path backup) {
    for (NodeName source : sources) {
      copies.add(
          new ShardCopy(
              rpc,
              source,
              silentServers,
              Manifest.getShardDirectory(backup, source.shard()),
              () -> fetchStatus(source.shard()).oldestPosition().index()));
    }
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      copyBulkData();
      List<LogPosition> positions =
          ConsistentCut.choosePositions(shards.size(), this::observeShard, CUT_TIMEOUT);
      if (!Futures.mapConcurrently(
              positions,
              MAX_CONCURRENT_SHARDS,
              position -> copies.get(position.shard()).copyLogThrough(position.index()))
          .contains(false)) {
        return positions;
      }
    }
    throw new CommandException(
        ExitStatus.FAILURE,
        "logs are pruned faster than they are copied; raise log_retention or log_size_limit");
  }

  @Override
  public void close() {
    copies.forEach(ShardCopy::close);
  }

  private void copyBulkData() {
    ProgressReporter progress = new ProgressReporter();
    AtomicInteger copiedCount = new AtomicInteger();
    Futures.forEachConcurrently(
        shards,
        MAX_CONCURRENT_SHARDS,
        shard -> {
          var _ = copies.get(shard).copyLogThrough(observeShard(shard).position().index());
          copies.get(shard).copyCheckpoint();
          progress.report(
              "Copied " + copiedCount.incrementAndGet() + " of " + shards.size() + " shards");
        });
  }

  /** Is linearizable: accepts only a status that includes a position that the primary confirmed. */
  private ConsistentCut.Observation observeShard(int shard) {
    while (true) {
      ControlResponse.Tables confirmed =
          control.callLeader(
              shard, new ControlRequest.DescribeTables(List.of()), ControlResponse.Tables.class);
      ControlResponse.Status status = fetchStatus(shard);
      if (status.appliedPosition().index() >= confirmed.position().index()) {
        return new ConsistentCut.Observation(
            status.appliedPosition(), status.schemaPosition().index());
      }
    }
  }

  private ControlResponse.Status fetchStatus(int shard) {
    return control.callLeader(shard, new ControlRequest.GetStatus(), ControlResponse.Status.class);
  }
}
