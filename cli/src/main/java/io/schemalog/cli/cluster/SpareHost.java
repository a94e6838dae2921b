package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.admin.ConfigStore;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.backup.GenerationQuery;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Rebuilds the servers of dead machines on this one. Its state is in the cluster directory and the
 * shards, so it can stop at any point. A mistaken replacement loses nothing: the new server does
 * not vote until both survivors have elected a leader and it has that leader's log.
 */
final class SpareHost {
  private static final String CLAIM_KEY_PREFIX = "replacement/";
  private static final int MAX_CONCURRENT_SHARDS = 64;

  private final ClusterOption cluster;
  private final NettyEventLoop loop;
  private final ControlClient control;
  private final ConfigStore store;
  private final RpcClient<BackupRequest, BackupResponse> rpc;
  private final String host;
  private final Duration delay;
  private final int maxRebuildCount;

  SpareHost(
      ClusterOption cluster,
      NettyEventLoop loop,
      String host,
      Duration delay,
      int maxRebuildCount) {
    this.cluster = cluster;
    this.loop = loop;
    this.control = new ControlClient(loop);
    this.store = new ConfigStore(loop);
    this.rpc = new RpcClient<>(loop, BackupRequest.PROTOCOL);
    this.host = host;
    this.delay = delay;
    this.maxRebuildCount = maxRebuildCount;
  }

  /** Starts the servers that this machine had rebuilt before it restarted. */
  void startRecoveredServers() {
    startServers(listOwnServers().stream().filter(server -> !isRebuilding(server)).toList());
  }

  void advance() {
    List<NodeName> servers =
        loop.getDirectory().reloadConfig().servers().stream().map(NodeConfig::name).toList();
    Map<NodeName, ControlResponse.Status> statuses = control.getStatuses(servers);
    startRebuilds(statuses);
    Map<String, List<NodeName>> serversByHost =
        servers.stream()
            .collect(Collectors.groupingBy(this::getHost, TreeMap::new, Collectors.toList()));
    List<String> conflicts = new ArrayList<>();
    serversByHost.forEach((otherHost, hosted) -> {
      if (!otherHost.equals(host) && hosted.stream().noneMatch(statuses::containsKey)) {
        List<NodeName> lost = findLostServers(hosted, statuses);
        try {
          claimServers(otherHost, lost);
        } catch (IllegalArgumentException e) {
          conflicts.add("cannot take the servers of " + otherHost + ": " + e.getMessage());
        }
      }
    });
    if (!conflicts.isEmpty()) {
      throw new LaunchException(String.join("; ", conflicts));
    }
  }

  /** Once one is overdue, those that are nearly so are included, and share its packed process. */
  private List<NodeName> findLostServers(
      List<NodeName> servers, Map<NodeName, ControlResponse.Status> statuses) {
    List<NodeName> candidates =
        servers.stream().filter(server -> arePeersServing(server, statuses)).toList();
    List<Long> silences =
        Futures.mapConcurrently(candidates, MAX_CONCURRENT_SHARDS, this::fetchSilenceMillis);
    List<NodeName> lost = new ArrayList<>();
    if (silences.stream().anyMatch(millis -> millis >= delay.toMillis())) {
      for (int index = 0; index < candidates.size(); index++) {
        if (silences.get(index) >= delay.toMillis() / 2) {
          lost.add(candidates.get(index));
        }
      }
    }
    return lost;
  }

  /** Returns for how long neither peer has heard from {@code server}. */
  private long fetchSilenceMillis(NodeName server) {
    return ReplaceCommand.listPeers(server).stream()
        .map(peer -> GenerationQuery.fetchGenerations(rpc, peer).silenceMillis())
        .mapToLong(silences -> silences.isEmpty() ? 0 : silences.get(server.member()))
        .min()
        .orElseThrow();
  }

  /** Lists those of {@code lost} that no other spare has claimed on this host, without a start. */
  private void claimServers(String lostHost, List<NodeName> lost) {
    if (lost.isEmpty()) {
      return;
    }
    try (var _ = cluster.lock()) {
      ClusterDirectory directory = loop.getDirectory();
      ClusterConfig config = directory.reloadConfig();
      for (NodeConfig listed : config.servers()) {
        config = config.withNode(directory.locateNode(listed.name()));
      }
      Map<NodeName, Address> addresses = HostReplacement.assignAddresses(config, lostHost, host);
      addresses.keySet().retainAll(lost);
      ClusterConfig next =
          HostReplacement.assignZones(
              config, ReplacementConfig.create(loop, addresses).config(), lost);
      if (next.usesTls() != directory.usesTls()) {
        throw new IllegalArgumentException("a cluster on loopback cannot move a server to " + host);
      }
      List<NodeConfig> replacements = lost.stream().map(next::getNode).toList();
      replacements.forEach(NodePorts::requireFree);
      // Spares claim the first server alone, so that one of them gets the whole machine.
      if (!claimServer(replacements.getFirst())) {
        return;
      }
      List<Boolean> outcomes =
          Futures.mapConcurrently(
              replacements,
              MAX_CONCURRENT_SHARDS,
              node -> node.equals(replacements.getFirst()) || claimServer(node));
      for (int index = 0; index < replacements.size(); index++) {
        NodeConfig replacement = replacements.get(index);
        if (outcomes.get(index)) {
          ReplaceCommand.moveDataAside(
              directory.getDataDirectory(replacement.name()), replacement.generation());
          ClusterInitializer.writeNonVoterMarker(directory, replacement.name());
          config = config.withNode(replacement);
          System.out.printf(
              "%s moves from %s to %s.%n", replacement.name(), lostHost, replacement.address());
        }
      }
      var _ = ClusterInitializer.update(directory, config);
    }
    store.tryStoreAddresses();
  }

  /**
   * Commits the generation in the shard's log, so that no two spares use the same. An earlier claim
   * holds for {@link #delay}; generations count seconds.
   */
  private boolean claimServer(NodeConfig replacement) {
    int shard = replacement.name().shard();
    String key = CLAIM_KEY_PREFIX + replacement.name().member();
    long version = SystemRecord.ABSENT;
    for (SystemRecord claim :
        control
            .callLeader(shard, new ControlRequest.ReadRecords(key), ControlResponse.Records.class)
            .records()) {
      if (replacement.generation()
          < new ByteReader(claim.value()).readVarInt() + delay.toSeconds()) {
        return false;
      }
      version = claim.version();
    }
    ByteWriter value = new ByteWriter();
    value.writeVarInt(replacement.generation());
    return control.callLeader(
            shard, new ControlRequest.WriteRecord(key, version, value.toByteArray()))
        instanceof ControlResponse.RecordWritten;
  }

  private void startRebuilds(Map<NodeName, ControlResponse.Status> statuses) {
    LocalCluster local = new LocalCluster(loop.getDirectory());
    Map<Boolean, List<NodeName>> rebuildsByRunning =
        listOwnServers().stream()
            .filter(this::isRebuilding)
            .collect(Collectors.partitioningBy(server -> local.findProcess(server).isPresent()));
    startServers(
        rebuildsByRunning.getOrDefault(false, List.of()).stream()
            .filter(server -> arePeersServing(server, statuses))
            .limit(
                Math.max(
                    0, maxRebuildCount - rebuildsByRunning.getOrDefault(true, List.of()).size()))
            .toList());
  }

  private void startServers(List<NodeName> servers) {
    if (!servers.isEmpty()) {
      try (var _ = cluster.lock()) {
        new LocalCluster(cluster.open()).startNodes(servers, _ -> {});
      }
      System.out.println("Started " + servers + ".");
    }
  }

  /** Omits those that have since been replaced on another machine. */
  private List<NodeName> listOwnServers() {
    return loop.getDirectory().config().servers().stream()
        .filter(node -> node.address().host().equals(host) && getHost(node.name()).equals(host))
        .map(NodeConfig::name)
        .toList();
  }

  private boolean isRebuilding(NodeName server) {
    return Files.exists(loop.getDirectory().getNonVoterMarker(server));
  }

  private String getHost(NodeName server) {
    return loop.getDirectory().locateNode(server).address().host();
  }

  private static boolean arePeersServing(
      NodeName server, Map<NodeName, ControlResponse.Status> statuses) {
    return ReplaceCommand.listPeers(server).stream()
        .map(statuses::get)
        .allMatch(status ->
            status != null && status.role() != ServerRole.RECOVERING && status.leaderMember() >= 0);
  }
}
