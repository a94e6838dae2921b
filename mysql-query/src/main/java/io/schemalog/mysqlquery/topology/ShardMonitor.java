package io.schemalog.mysqlquery.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Observes the MySQL servers of one or more shards. The observations only choose a server; what
 * makes its answer valid is a confirmation by the replicas. Owned by the event loop.
 */
public final class ShardMonitor {
  /** Otherwise the polls of hundreds of shards would cost as much as their statements. */
  private static final Duration STEADY_POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration UNSTEADY_TIME = Duration.ofSeconds(2);

  private static final Duration LATE_POLL_TIME = Duration.ofMillis(50);
  private static final Duration LEARNING_TIME = Duration.ofSeconds(1);
  private static final int PROGRESS_SAMPLE_COUNT = 20;
  private static final Duration URGENT_DISCOVERY_INTERVAL = Duration.ofMillis(200);
  private static final Duration STEADY_DISCOVERY_INTERVAL = Duration.ofSeconds(5);

  /** A server that may run a statement. */
  public record Server(Address address, String uuid) {}

  /** Receives the outcome of a confirmation, in a later task. */
  public interface Listener {
    void onConfirmation(boolean isConfirmed);
  }

  /** What the primary had executed at {@code nanos}. */
  private record Progress(long nanos, Map<String, Long> lastTransactions) {}

  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Duration timeout;
  private final BiConsumer<Address, IOException> onServerSilent;
  private final Duration maxReplicaLag;
  private final Confirmations confirmations;
  private final Map<Integer, SchemaBarriers> barriersByShard = new HashMap<>();

  /** Within the last {@code maxReplicaLag}, oldest first. */
  private final Deque<Progress> primaryProgress = new ArrayDeque<>();

  private List<Server> replicas = List.of();
  private final List<ServerProbe> probes = new ArrayList<>();
  private final DiscoveryClient discovery;
  private ReplicationGraph graph = new ReplicationGraph(List.of());
  private @Nullable MysqlSources sources;
  private boolean pollsAllServers;

  /** Whether the latest refresh has left a poll, whose answer the next one evaluates. */
  private boolean isUnsettled;

  private int confirmationCount;
  private long changeNanos;
  private long pollNanos;
  private int replicaRotation;
  private @Nullable Server primary;

  /** {@code onServerSilent} is called when a server has not answered for {@code timeout}. */
  public ShardMonitor(
      EventLoop loop,
      MysqlDialer dialer,
      Duration timeout,
      Duration maxReplicaLag,
      BiConsumer<Address, IOException> onServerSilent) {
    this.loop = loop;
    this.dialer = dialer;
    this.timeout = timeout;
    this.changeNanos = loop.nanoTime();
    this.maxReplicaLag = maxReplicaLag;
    this.onServerSilent = onServerSilent;
    this.discovery =
        new DiscoveryClient(
            loop,
            servers ->
                servers.stream()
                    .filter(server -> !server.isListed())
                    .forEach(this::addDiscoveredServer));
    this.confirmations = new Confirmations(loop, timeout);
  }

  /**
   * Polls the servers of {@code shard}, and ends overdue polls and confirmations. Called
   * periodically.
   */
  public void refresh(MysqlSources current, int shard) {
    long now = loop.nanoTime();
    boolean isPollDue =
        primary == null
            || now - changeNanos < UNSTEADY_TIME.toNanos()
            || now - pollNanos
                >= Math.min(
                    STEADY_POLL_INTERVAL.toNanos(),
                    maxReplicaLag.toNanos() / PROGRESS_SAMPLE_COUNT);
    boolean wasUnsettled = isUnsettled;
    isUnsettled = isPollDue || hasLateProbe();
    if (!isUnsettled && !wasUnsettled && current.equals(sources)) {
      confirmations.settleChecks(findPrimaryReport());
      return;
    }
    sources = current;
    confirmationCount = current.confirmationCount();
    confirmations.setRequiredCount(confirmationCount);
    updateProbes(current, current.shards().get(shard).servers());
    pollNanos = isPollDue ? now : pollNanos;
    for (ServerProbe probe : probes) {
      if (probe.isSilentFor(timeout)) {
        IOException cause = new IOException(probe.address + " has not answered for " + timeout);
        probe.disconnect(cause);
        onServerSilent.accept(probe.address, cause);
      }
      if (isPollDue || probe.findReport() == null) {
        probe.refresh();
      }
    }
    updatePrimary();
    if (primary == null ? !graph.nodes().isEmpty() : hasUnknownSource()) {
      discovery.fetchServers(
          shard, primary == null ? URGENT_DISCOVERY_INTERVAL : STEADY_DISCOVERY_INTERVAL);
    }
    recordProgress();
    replicas = selectReplicas();
    recordSchemaProgress();
    confirmations.settleChecks(findPrimaryReport());
  }

  /** Returns the writable server from which enough replicas received at their latest poll. */
  public @Nullable Server findPrimary() {
    return primary;
  }

  /** Records a saved change. The earlier that is, the sooner a replica is known to have it. */
  public void recordChange(int shard, long schemaIndex) {
    if (getBarriers(shard).recordChange(schemaIndex)) {
      expectChange();
    }
  }

  /**
   * Returns whether the polls that follow the first statement of {@code shard} may still show a
   * replica that can serve it.
   */
  public boolean isLearningReplicas(int shard) {
    return probes.size() > 1
        && loop.nanoTime() - getBarriers(shard).creationNanos < LEARNING_TIME.toNanos();
  }

  /** Makes each {@link #refresh} of the next seconds poll the servers. */
  public void expectChange() {
    changeNanos = loop.nanoTime();
  }

  /**
   * Returns the replicas that may serve reads and have executed the saved changes through {@code
   * schemaIndex}, beginning with another each time.
   */
  public List<Server> listReplicas(int shard, long schemaIndex) {
    List<Server> rotated = new ArrayList<>(replicas);
    rotated.removeIf(replica -> !getBarriers(shard).hasExecuted(replica.uuid(), schemaIndex));
    Collections.rotate(rotated, replicaRotation++);
    return rotated;
  }

  /**
   * Returns whether another executor may reach a primary that this one does not: a server is
   * unreachable, and no replica within reach shows a failover.
   */
  public boolean isCutOff() {
    if (primary != null || probes.stream().noneMatch(ServerProbe::isUnreachable)) {
      return false;
    }
    return hasUnknownSource() || graph.nodes().stream().allMatch(ReplicationGraph.Node::isWritable);
  }

  /** Explains a null from {@link #findPrimary}. */
  public String describeServers() {
    return probes.stream()
        .map(probe -> probe.address + ": " + describeServer(probe))
        .collect(
            Collectors.joining(
                "; ",
                "no writable MySQL server has %d receiving replica(s) ("
                    .formatted(confirmationCount),
                ")"));
  }

  /**
   * Confirms that replicas still receive from {@code uuid}, by polls that begin after this call. A
   * failover stops one of those receivers first, so no successor had been promoted before.
   */
  public void confirmPrimary(String uuid, Listener listener) {
    if (confirmationCount == 0) {
      loop.execute(() -> listener.onConfirmation(true));
    } else {
      confirmations.confirmPrimary(uuid, pollsAllServers, listener);
    }
  }

  /** Returns false if {@link #confirmPrimary} always succeeds. */
  public boolean needsConfirmations() {
    return confirmationCount > 0;
  }

  /** Confirms that replicas have saved {@code gtid}, so that a failover keeps it. */
  public void confirmSaved(String gtid, Listener listener) {
    if (confirmationCount == 0) {
      loop.execute(() -> listener.onConfirmation(true));
    } else {
      int colon = gtid.indexOf(':');
      confirmations.confirmSaved(
          gtid.substring(0, colon), Long.parseLong(gtid.substring(colon + 1)), listener);
    }
  }

  public void close() {
    probes.forEach(ServerProbe::close);
    probes.clear();
    sources = null;
  }

  /** Returns whether {@code address} is listed, or is a discovered server that is in use. */
  public boolean hasServer(Address address) {
    return probes.stream().anyMatch(probe -> probe.address.equals(address));
  }

  private void updateProbes(MysqlSources current, List<Address> listed) {
    for (ServerProbe probe : List.copyOf(probes)) {
      if (listed.contains(probe.address)) {
        probe.discoveredUuid = null;
      } else if (!isDiscoveredServerInUse(probe, current)) {
        probe.close();
        probes.remove(probe);
        confirmations.setProbes(probes);
      }
    }
    for (Address address : listed) {
      if (!hasServer(address)) {
        addProbe(address, null);
      }
    }
  }

  private boolean isDiscoveredServerInUse(ServerProbe probe, MysqlSources current) {
    String uuid = probe.discoveredUuid;
    return uuid != null
        && current.mayDiscover(probe.address)
        && probes.stream().noneMatch(other -> other.isListed() && hasUuid(other, uuid))
        && (primary == null || primary.uuid.equals(uuid) || isSource(uuid));
  }

  /** Other discovered servers neither confirm nor serve, so they get no connection. */
  private void addDiscoveredServer(SourceStatus.Server server) {
    String uuid = requireNonNull(server.discoveredUuid());
    Address address = Address.parse(server.address());
    if (sources != null
        && sources.mayDiscover(address)
        && (server.role().equals("primary") || isSource(uuid))
        && probes.stream().noneMatch(probe -> hasUuid(probe, uuid))) {
      probes.stream()
          .filter(probe -> probe.address.equals(address))
          .findAny()
          .ifPresentOrElse(probe -> probe.discoveredUuid = uuid, () -> addProbe(address, uuid));
    }
  }

  private void addProbe(Address address, @Nullable String discoveredUuid) {
    ServerProbe probe =
        new ServerProbe(address, loop, dialer, confirmations::createNumber, this::onPolled);
    probe.discoveredUuid = discoveredUuid;
    probes.add(probe);
    confirmations.setProbes(probes);
  }

  private static boolean hasUuid(ServerProbe probe, String uuid) {
    ServerReport report = probe.findReport();
    return report != null && report.getUuid().equals(uuid);
  }

  private boolean isSource(String uuid) {
    return probes.stream()
        .map(ServerProbe::findReport)
        .anyMatch(report -> report != null && report.hasChannelFrom(uuid));
  }

  private boolean hasUnknownSource() {
    return graph.nodes().stream().anyMatch(graph::hasUnknownSource);
  }

  private boolean hasLateProbe() {
    for (ServerProbe probe : probes) {
      if (probe.findReport() == null || probe.isSilentFor(LATE_POLL_TIME)) {
        return true;
      }
    }
    return false;
  }

  private void updatePrimary() {
    graph = ServerProbe.createGraph(probes, ServerProbe::findFreshReport);
    Server selected = selectPrimary();
    primary = selected;
    ServerReport report = findPrimaryReport();
    if (selected != null && report != null) {
      pollsAllServers =
          report.hasRunningReceiver()
              || graph.nodes().stream()
                      .filter(node -> node.isListed() && node.sourceUuids().contains(selected.uuid))
                      .count()
                  < confirmationCount;
    }
  }

  private void onPolled(ServerProbe probe, boolean hasNewRole) {
    if (hasNewRole) {
      expectChange();
      updatePrimary();
    }
    confirmations.recordAnswer(probe);
    confirmations.settleChecks(findPrimaryReport());
  }

  private @Nullable ServerReport findPrimaryReport() {
    for (ServerProbe probe : probes) {
      if (primary != null && probe.address.equals(primary.address)) {
        return probe.findReport();
      }
    }
    return null;
  }

  private @Nullable Server selectPrimary() {
    List<Server> followed = new ArrayList<>();
    List<Server> standalone = new ArrayList<>();
    for (ServerProbe probe : probes) {
      ServerReport report = probe.findFreshReport();
      if (report != null && report.isWritable() && !graph.isUpstream(report.getUuid())) {
        int replicaCount = graph.findReplicas(report.getUuid()).size();
        Server server = new Server(probe.address, report.getUuid());
        if (replicaCount >= Math.max(1, confirmationCount)) {
          followed.add(server);
        } else if (confirmationCount == 0 && !report.hasRunningReceiver()) {
          standalone.add(server);
        }
      }
    }
    List<Server> candidates =
        followed.isEmpty()
            ? standalone
            : followed.stream()
                .filter(server -> followed.stream().noneMatch(other -> isRelayOf(server, other)))
                .toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  private boolean isRelayOf(Server relay, Server source) {
    return graph.findReceivers(source.uuid).contains(relay.uuid);
  }

  private void recordProgress() {
    long now = loop.nanoTime();
    primaryProgress.removeIf(progress -> now - progress.nanos > maxReplicaLag.toNanos());
    if (!primaryProgress.isEmpty()
        && now - primaryProgress.getLast().nanos
            < maxReplicaLag.toNanos() / PROGRESS_SAMPLE_COUNT) {
      return;
    }
    for (ServerProbe probe : probes) {
      ServerReport report = probe.findFreshReport();
      if (report != null && primary != null && probe.address.equals(primary.address)) {
        primaryProgress.add(new Progress(now, report.listLastTransactions()));
      }
    }
  }

  /** MySQL's own figure for the lag is 0 on an empty replica whose applier has not begun. */
  private List<Server> selectReplicas() {
    List<Server> selected = new ArrayList<>();
    Set<String> receivers = primary == null ? Set.of() : graph.findReceivers(primary.uuid);
    for (ServerProbe probe : probes) {
      ServerReport report = probe.findFreshReport();
      if (report != null
          && probe.isListed()
          && !primaryProgress.isEmpty()
          && report.appliesEverything()
          && report.hasExecuted(primaryProgress.getFirst().lastTransactions)
          && (primary == null || receivers.contains(report.getUuid()))) {
        selected.add(new Server(probe.address, report.getUuid()));
      }
    }
    return selected;
  }

  private void recordSchemaProgress() {
    List<ServerReport> reports = new ArrayList<>();
    for (ServerProbe probe : probes) {
      ServerReport report = probe.findFreshReport();
      Server server = report == null ? null : new Server(probe.address, report.getUuid());
      if (report != null && Objects.equals(server, primary)) {
        barriersByShard
            .values()
            .forEach(barriers -> barriers.recordPrimary(report, probe.getVariablesNumber()));
      } else if (report != null && replicas.contains(server)) {
        reports.add(report);
      }
    }
    barriersByShard.values().forEach(barriers -> barriers.recordReplicas(reports));
  }

  private SchemaBarriers getBarriers(int shard) {
    return barriersByShard.computeIfAbsent(
        shard, _ -> new SchemaBarriers(confirmations::createNumber, loop.nanoTime()));
  }

  private static String describeServer(ServerProbe probe) {
    ServerReport report = probe.findFreshReport();
    if (report == null) {
      return probe.findReport() == null ? probe.getProblem() : "it does not answer";
    }
    return (report.isWritable() ? "writable" : "read-only")
        + (report.hasRunningReceiver() ? ", with a receiver" : ", without a receiver");
  }
}
