package io.schemalog.protocol.cluster;

import io.schemalog.catalog.placement.Placement;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The content of the cluster file: the cluster's id, its settings and its nodes. Immutable. */
public final class ClusterConfig {
  /** The most router threads, in all, that get executors of their own by default. */
  public static final int MAX_EXECUTING_THREAD_COUNT = 4;

  private final String clusterId;
  private final Settings settings;
  private final Map<NodeName, NodeConfig> nodes = new TreeMap<>();
  private final int shardCount;
  private final int routerCount;
  private final @Nullable MysqlSources mysql;
  private final RestoreIds restoreIds;
  private final Zones zones;
  private final ConfigRevision revision;
  private volatile @Nullable ProcessLayout processes;

  /** Requires a router, shards numbered from 0 without gaps, and three servers a shard. */
  public ClusterConfig(String clusterId, Settings settings, Collection<NodeConfig> nodeConfigs) {
    this(clusterId, settings, nodeConfigs, null, RestoreIds.NONE, Zones.NONE, ConfigRevision.NONE);
  }

  private ClusterConfig(
      String clusterId,
      Settings settings,
      Collection<NodeConfig> nodeConfigs,
      @Nullable MysqlSources mysql,
      RestoreIds restoreIds,
      Zones zones,
      ConfigRevision revision) {
    this.revision = revision;
    this.zones = zones;
    this.restoreIds = restoreIds;
    this.mysql = mysql;
    this.clusterId = clusterId;
    this.settings = settings;
    int lastShard = 0;
    for (NodeConfig node : nodeConfigs) {
      nodes.put(node.name(), node);
      if (node.name().isServer()) {
        lastShard = Math.max(lastShard, node.name().number());
      }
    }
    shardCount = lastShard + 1;
    routerCount = (int) nodes.keySet().stream().filter(name -> !name.isServer()).count();
    for (int shard = 0; shard < shardCount; shard++) {
      NodeName.serversOf(shard).forEach(this::getNode);
    }
    if (routerCount == 0) {
      throw new IllegalArgumentException(
          "the cluster file does not list router0 or another router");
    }
    if (mysql != null
        && (mysql.shards().size() < shardCount
            || (mysql.shards().size() > shardCount && revision.shards().firstCount() == 0))) {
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

  /** Returns the MySQL accounts that routers accept. */
  public List<String> listAccounts() {
    return mysql == null ? List.of() : mysql.accounts();
  }

  /** Returns the name of the database that events give. */
  public String getDatabase() {
    return mysql == null ? ClusterDirectory.DATABASE : mysql.database();
  }

  public int shardCount() {
    return shardCount;
  }

  /** Returns whether routers are sized for throughput rather than for a small machine. */
  public boolean hasManyShards() {
    return shardCount() >= 32 || queriesManyMysqlServers();
  }

  private boolean queriesManyMysqlServers() {
    return mysql != null && !mysql.accounts().isEmpty() && mysql.listServers().size() > 24;
  }

  /**
   * Returns whether the servers execute statements on MySQL, rather than each router thread. Every
   * executor needs its own pins on each shard; see journal/executor-placement.md.
   */
  public boolean executesInServers() {
    return !listAccounts().isEmpty()
        && switch (settings.get(Settings.QUERY_EXECUTORS)) {
          case ROUTERS -> false;
          case SERVERS -> true;
          case AUTO ->
              queriesManyMysqlServers()
                  || routerCount() * settings.get(Settings.ROUTER_THREADS).orElse(1)
                      > MAX_EXECUTING_THREAD_COUNT;
        };
  }

  /** Returns how many shards, from 0, routers and readers follow. The others are being added. */
  public int getJoinedShardCount() {
    return shardCount - revision.shards().joiningCount();
  }

  /**
   * Says which change of the shards or the placement awaits {@code cluster up --mysql}, or returns
   * null.
   */
  public @Nullable String describeUnfinishedChange() {
    ConfigRevision.Transition transition = revision.transition();
    int routedCount = mysql == null ? shardCount : mysql.placement().shardCount();
    if (transition != null) {
      return transition.phase() == ConfigRevision.Phase.PAUSED
          ? "Routers refuse the statements whose shards change, so that rows can be moved"
          : "The placement is being changed, and the statements whose shards change wait or are refused";
    }
    return routedCount == shardCount
        ? null
        : "The placement has %d of the %d shards, so the others are being added or retired"
            .formatted(routedCount, shardCount);
  }

  /** Returns the name of the lock that a change of the placement holds on the MySQL servers. */
  public String getChangeLockName() {
    return "schemalog-" + UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8));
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

  /**
   * Throws if this change of {@code previous} turns TLS on or off, which running nodes cannot
   * follow.
   */
  public void requireSameTls(ClusterConfig previous) {
    if (usesTls() != previous.usesTls()) {
      throw new IllegalArgumentException(
          "the change would turn TLS on or off; start the cluster with --set tls=always first");
    }
  }

  public ClusterConfig withSettings(Settings newSettings) {
    return new ClusterConfig(
        clusterId, newSettings, nodes.values(), mysql, restoreIds, zones, revision);
  }

  public ClusterConfig withMysql(@Nullable MysqlSources newMysql) {
    return new ClusterConfig(
        clusterId, settings, nodes.values(), newMysql, restoreIds, zones, revision);
  }

  public ClusterConfig withRestoreIds(RestoreIds ids) {
    return new ClusterConfig(clusterId, settings, nodes.values(), mysql, ids, zones, revision);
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
    return new ClusterConfig(
        clusterId, settings, nodes.values(), mysql, restoreIds, newZones, revision);
  }

  public ClusterConfig withNode(NodeConfig node) {
    Map<NodeName, NodeConfig> updated = new HashMap<>(nodes);
    updated.put(node.name(), node);
    return new ClusterConfig(
        clusterId, settings, updated.values(), mysql, restoreIds, zones, revision);
  }

  /**
   * Appends the MySQL shards that only {@code previous} has to {@link #findMysql}, so that the
   * threads which follow a retired shard need not stop at the moment of its retirement.
   */
  ClusterConfig keepRetiredSources(ClusterConfig previous) {
    if (mysql == null
        || previous.mysql == null
        || previous.mysql.shards().size() <= shardCount
        || revision.shards().firstCount() == 0) {
      return this;
    }
    List<MysqlSources.Shard> shards = new ArrayList<>(mysql.shards().subList(0, shardCount));
    shards.addAll(previous.mysql.shards().subList(shardCount, previous.mysql.shards().size()));
    return withMysql(mysql.withShards(shards));
  }

  /**
   * Returns whether {@code server}, whose shard had that {@code addedVersion}, has left the cluster
   * with it.
   */
  public boolean isRetired(NodeName server, int addedVersion) {
    return server.isServer()
        && revision.shards().firstCount() > 0
        && (!hasNode(server) || addedVersion < getAddedVersion(server));
  }

  /** See {@link ConfigRevision.ShardHistory#getAddedVersion}. */
  public int getAddedVersion(NodeName server) {
    return revision.shards().getAddedVersion(server.shard());
  }

  public boolean hasNode(NodeName name) {
    return nodes.containsKey(name);
  }

  public ConfigRevision revision() {
    return revision;
  }

  public ClusterConfig withRevision(ConfigRevision newRevision) {
    return new ClusterConfig(
        clusterId, settings, nodes.values(), mysql, restoreIds, zones, newRevision);
  }

  /** Replaces both at once, since they must have the same shards. */
  public ClusterConfig withNodes(Collection<NodeConfig> newNodes, @Nullable MysqlSources newMysql) {
    return new ClusterConfig(clusterId, settings, newNodes, newMysql, restoreIds, zones, revision);
  }

  /** Returns the placement, and during a transition also its target. */
  public List<Placement> listPlacements() {
    ConfigRevision.Transition transition = revision.transition();
    return transition == null
        ? List.of(getPlacement())
        : List.of(getPlacement(), transition.target());
  }

  /** A restored log has the stored configuration of the backup, whose addresses may be others. */
  public boolean hasIdentityOf(ClusterConfig other) {
    return clusterId.equals(other.clusterId)
        && restoreIds.current().equals(other.restoreIds.current());
  }

  /**
   * Returns this machine's file with the changes of {@code stored}. The file keeps its settings and
   * zone labels, and its servers their identities: a replaced process must not take its successor's
   * generation.
   */
  ClusterConfig applyStored(ClusterConfig stored) {
    List<NodeConfig> merged = new ArrayList<>(stored.routers());
    for (NodeConfig server : stored.servers()) {
      NodeConfig own = nodes.get(server.name());
      // The file may list a retired shard whose number has been used again.
      boolean isOwn =
          own != null && !stored.isRetired(server.name(), getAddedVersion(server.name()));
      merged.add(isOwn ? own : server);
    }
    return new ClusterConfig(
        clusterId,
        settings,
        merged,
        stored.mysql,
        restoreIds,
        stored.zones.withLabels(zones),
        stored.revision);
  }
}
