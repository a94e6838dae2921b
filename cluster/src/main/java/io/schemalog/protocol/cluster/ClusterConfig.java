package io.schemalog.protocol.cluster;

import io.schemalog.catalog.placement.Placement;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of the cluster file: the cluster's id, its settings and its nodes. Immutable. */
public final class ClusterConfig {
  private final String clusterId;
  private final Settings settings;
  private final Map<NodeName, NodeConfig> nodes = new TreeMap<>();
  private final int shardCount;
  private final int routerCount;
  private final @Nullable MysqlSources mysql;
  private final RestoreIds restoreIds;
  private final Zones zones;
  private volatile @Nullable ProcessLayout processes;

  /** Requires routers and shards numbered from 0 without gaps, and three servers a shard. */
  public ClusterConfig(String clusterId, Settings settings, Collection<NodeConfig> nodeConfigs) {
    this(clusterId, settings, nodeConfigs, null, RestoreIds.NONE, Zones.NONE);
  }

  private ClusterConfig(
      String clusterId,
      Settings settings,
      Collection<NodeConfig> nodeConfigs,
      @Nullable MysqlSources mysql,
      RestoreIds restoreIds,
      Zones zones) {
    this.zones = zones;
    this.restoreIds = restoreIds;
    this.mysql = mysql;
    this.clusterId = clusterId;
    this.settings = settings;
    int lastShard = 0;
    int lastRouter = 0;
    for (NodeConfig node : nodeConfigs) {
      nodes.put(node.name(), node);
      if (node.name().isServer()) {
        lastShard = Math.max(lastShard, node.name().number());
      } else {
        lastRouter = Math.max(lastRouter, node.name().number());
      }
    }
    shardCount = lastShard + 1;
    routerCount = lastRouter + 1;
    for (int shard = 0; shard < shardCount; shard++) {
      NodeName.serversOf(shard).forEach(this::getNode);
    }
    IntStream.range(0, routerCount).mapToObj(NodeName::router).forEach(this::getNode);
    if (mysql != null && mysql.shards().size() != shardCount) {
      throw new IllegalArgumentException(
          "the cluster has " + shardCount + " shard(s), and MySQL " + mysql.shards().size());
    }
  }

  public String clusterId() {
    return clusterId;
  }

  public RestoreIds restoreIds() {
    return restoreIds;
  }

  public Settings settings() {
    return settings;
  }

  /** Returns null if the servers are stand-ins. */
  public @Nullable MysqlSources findMysql() {
    return mysql;
  }

  /** Returns the placement of the MySQL shards. That of stand-ins has no rule. */
  public Placement getPlacement() {
    return mysql == null ? Placement.NONE : mysql.placement();
  }

  /** Returns the name of the database that events give. */
  public String getDatabase() {
    return mysql == null ? ClusterDirectory.DATABASE : mysql.database();
  }

  public int shardCount() {
    return shardCount;
  }

  public int routerCount() {
    return routerCount;
  }

  /** Returns the routers, then the servers, each in order. */
  public List<NodeConfig> nodes() {
    return List.copyOf(nodes.values());
  }

  public List<NodeConfig> routers() {
    return nodes().subList(0, routerCount);
  }

  public List<NodeConfig> servers() {
    return nodes().subList(routerCount, nodes.size());
  }

  public ProcessLayout getProcesses() {
    ProcessLayout layout = processes;
    if (layout == null) {
      layout = new ProcessLayout(servers(), settings.get(Settings.SERVERS_PER_PROCESS));
      processes = layout;
    }
    return layout;
  }

  public NodeConfig getNode(NodeName name) {
    NodeConfig node = nodes.get(name);
    if (node == null) {
      throw new IllegalArgumentException("the cluster file does not list " + name);
    }
    return node;
  }

  /** Returns {@code shard}, or throws an exception that names the valid range. */
  public int checkShard(int shard) {
    if (shard < 0 || shard >= shardCount) {
      throw new IllegalArgumentException(
          "shard " + shard + " is outside this cluster's 0.." + (shardCount - 1));
    }
    return shard;
  }

  public boolean usesTls() {
    return settings.get(Settings.TLS) == Settings.TlsMode.ALWAYS
        || !nodes.values().stream().allMatch(node -> node.address().isLoopback());
  }

  public ClusterConfig withSettings(Settings newSettings) {
    return new ClusterConfig(clusterId, newSettings, nodes.values(), mysql, restoreIds, zones);
  }

  public ClusterConfig withMysql(@Nullable MysqlSources newMysql) {
    return new ClusterConfig(clusterId, settings, nodes.values(), newMysql, restoreIds, zones);
  }

  public ClusterConfig withRestoreIds(RestoreIds ids) {
    return new ClusterConfig(clusterId, settings, nodes.values(), mysql, ids, zones);
  }

  public Zones zones() {
    return zones;
  }

  /** Like {@link Zones#shareZone}. A host without a label here may have one beside MySQL's. */
  public boolean shareZone(String firstHost, String secondHost) {
    String zone = findZone(firstHost);
    return zone != null && zone.equals(findZone(secondHost));
  }

  private @Nullable String findZone(String host) {
    String zone = zones.findZone(host);
    return zone != null || mysql == null ? zone : mysql.zones().findZone(host);
  }

  /** Returns the member of {@code shard} that is in the zone of {@code node}, or -1. */
  public int findLocalMember(int shard, NodeName node) {
    String host = getNode(node).address().host();
    return NodeName.serversOf(shard).stream()
        .filter(server -> shareZone(host, getNode(server).address().host()))
        .mapToInt(NodeName::member)
        .findFirst()
        .orElse(-1);
  }

  public ClusterConfig withZones(Zones newZones) {
    return new ClusterConfig(clusterId, settings, nodes.values(), mysql, restoreIds, newZones);
  }

  public ClusterConfig withNode(NodeConfig node) {
    Map<NodeName, NodeConfig> updated = new HashMap<>(nodes);
    updated.put(node.name(), node);
    return new ClusterConfig(clusterId, settings, updated.values(), mysql, restoreIds, zones);
  }
}
