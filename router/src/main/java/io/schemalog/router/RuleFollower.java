package io.schemalog.router;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.ConfigRecords;
import io.schemalog.protocol.admin.ConfigStore;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.router.forwarding.RoutingRules;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.router.session.SessionContext;
import io.schemalog.tracker.SchemaSubscriber;
import io.schemalog.tracker.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a router of MySQL shards on the rules that the cluster stores, and extends their lease. The
 * leader of any routed shard can confirm them. While none answers, MySQL can show that no change
 * has begun, so queries do not depend on Raft. Owned by the control loop.
 */
final class RuleFollower {
  private static final Logger LOG = LoggerFactory.getLogger(RuleFollower.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long LEASE_NANOS = ConfigRevision.LEASE_DURATION.toNanos();

  /** The age of the lease from which leaders are asked; and from which MySQL is too. */
  private static final long RENEWAL_AGE_NANOS = LEASE_NANOS / 10;

  private static final long PROBE_AGE_NANOS = LEASE_NANOS * 3 / 10;

  private final NettyEventLoop loop;
  private final SchemaSubscriber tracker;
  private final List<SessionContext> contexts;
  private final ChangeLockProbe probe;
  private final RpcClient<ControlRequest, ControlResponse> rpc;

  /** The router's file until {@link #isStored}. */
  private ClusterConfig config;

  private volatile RoutingRules rules;
  private boolean isStored;
  private boolean isStoring;
  private boolean hasAnswer = true;
  private int polledShard;
  private int probeCount;
  private long nextPollNanos = Long.MIN_VALUE;
  private long nextProbeNanos = Long.MIN_VALUE;

  /** The {@code tracker} and the {@code contexts} have the joined shards of {@code config}. */
  RuleFollower(
      NettyEventLoop loop,
      ClusterConfig config,
      SchemaSubscriber tracker,
      List<SessionContext> contexts) {
    this.loop = loop;
    this.config = config;
    this.tracker = tracker;
    this.contexts = contexts;
    this.probe = new ChangeLockProbe(contexts.getFirst().getRouter());
    this.rpc = new RpcClient<>(loop, ControlRequest.PROTOCOL);
    this.rules = createRules(config, RuleLease.createExpired());
  }

  /** Called before the router accepts clients. */
  void start() {
    applyToLoops(config.getJoinedShardCount());
    loop.execute(this::onTick);
  }

  /** Returns why the router runs no statement of an account, if that is so. Thread-safe. */
  Optional<String> findProblem() {
    return rules.lease().isValid(loop) || loop.getDirectory().config().listAccounts().isEmpty()
        ? Optional.empty()
        : Optional.of("no shard's leader has confirmed the placement rules");
  }

  /** Returns the version of the configuration whose rules the query loops have been given. */
  int getVersion() {
    return isStored ? config.revision().version() : 0;
  }

  private void onTick() {
    loop.schedule(TICK, this::onTick);
    long nowNanos = loop.getDeadlineClockNanos();
    if (nowNanos >= nextPollNanos) {
      pollLeader(nowNanos);
    }
    RuleLease lease = rules.lease();
    List<String> accounts = config.listAccounts();
    if (lease.isValid(loop)
        && nowNanos - (lease.getEndNanos() - LEASE_NANOS) >= PROBE_AGE_NANOS
        && nowNanos >= nextProbeNanos
        && !accounts.isEmpty()) {
      nextProbeNanos = nowNanos + RENEWAL_AGE_NANOS / 2;
      probeCount = Math.max(0, probeCount + 1);
      probe.probeLock(
          config,
          probeCount % rules.getMinShardCount(),
          accounts.get(probeCount / rules.getMinShardCount() % accounts.size()),
          () -> loop.execute(() -> extendUnlessExpired(lease, nowNanos)));
    }
  }

  /**
   * A change holds its lock for longer than a lease, so it cannot fall between two such extensions.
   */
  private void extendUnlessExpired(RuleLease lease, long probeNanos) {
    if (lease.isValid(loop)) {
      lease.extend(probeNanos + LEASE_NANOS);
    }
  }

  private void pollLeader(long nowNanos) {
    int shardCount = config.getPlacement().shardCount();
    int firstShard = hasAnswer ? 0 : polledShard + 1;
    for (int distance = 0; distance < shardCount; distance++) {
      int shard = (firstShard + distance) % shardCount;
      ServerStatus leader = tracker.view().getShardStatus(shard).primary();
      if (leader != null) {
        polledShard = shard;
        hasAnswer = false;
        nextPollNanos = nowNanos + RENEWAL_AGE_NANOS;
        readRecords(
            shard,
            leader,
            isStored ? ConfigRecords.VERSION_KEY : ConfigRecords.KEY_PREFIX,
            nowNanos);
        return;
      }
    }
  }

  private void readRecords(int shard, ServerStatus leader, String keyPrefix, long startNanos) {
    var _ =
        rpc.call(
                leader.node(),
                new ControlRequest.ReadRecords(keyPrefix),
                ConfigRevision.LEASE_DURATION)
            .thenAccept(response -> {
              if (response instanceof ControlResponse.Records(List<SystemRecord> records)) {
                // As a task of the loop, which reports its exceptions.
                loop.execute(() -> onRecords(shard, leader, records, startNanos));
              }
            });
  }

  /** {@code records} ends with the version, which may follow the content. */
  private void onRecords(
      int shard, ServerStatus leader, List<SystemRecord> records, long startNanos) {
    if (records.isEmpty()) {
      hasAnswer = shard == 0;
      if (shard == 0) {
        storeFirstConfig();
      }
      return;
    }
    ConfigRecords.Version version = ConfigRecords.parseVersion(records.getLast());
    if (!isStored || version.number() > config.revision().version()) {
      if (records.size() == 1) {
        readRecords(shard, leader, ConfigRecords.KEY_PREFIX, startNanos);
        return;
      }
      ClusterConfig stored = ConfigRecords.parseContent(records.getFirst());
      loop.getDirectory().adoptStoredConfig(stored);
      applyConfig(stored);
    }
    // Every routed shard gets a new epoch before the wait for the previous one's leases begins.
    if (version.ruleEpoch() == rules.epoch() && shard < config.getPlacement().shardCount()) {
      hasAnswer = true;
      rules.lease().extend(startNanos + LEASE_NANOS);
    }
  }

  /** Without accounts nothing depends on the rules, and each machine's file stays in charge. */
  private void storeFirstConfig() {
    if (isStoring) {
      return;
    }
    isStoring = true;
    Thread.startVirtualThread(() -> {
      try {
        ClusterConfig file = loop.getDirectory().reloadConfig();
        if (!file.listAccounts().isEmpty()) {
          ConfigStore store = loop.getAttachment(ConfigStore.class, () -> new ConfigStore(loop));
          ClusterConfig stored = store.writeConfig(file);
          loop.execute(() -> nextPollNanos = Long.MIN_VALUE);
          var _ = store.copyToShards(stored);
        }
      } catch (RuntimeException e) {
        LOG.info(
            "this router's file has not become the cluster's configuration: {}", e.getMessage());
      } finally {
        loop.execute(() -> isStoring = false);
      }
    });
  }

  private void applyConfig(ClusterConfig stored) {
    int keptCount = 0;
    while (keptCount < Math.min(config.getJoinedShardCount(), stored.getJoinedShardCount())
        && Objects.equals(
            config.revision().shards().addedVersions().get(keptCount),
            stored.revision().shards().addedVersions().get(keptCount))) {
      keptCount++;
    }
    RuleLease lease = rules.lease();
    if (!isStored || stored.revision().ruleEpoch() != rules.epoch()) {
      lease.supersede();
      lease = RuleLease.createExpired();
    }
    isStored = true;
    config = stored;
    rules = createRules(stored, lease);
    tracker.setShardCount(keptCount);
    tracker.setShardCount(stored.getJoinedShardCount());
    applyToLoops(keptCount);
    LOG.info(
        "routing by version {} of the configuration, in epoch {}",
        stored.revision().version(),
        rules.epoch());
  }

  private void applyToLoops(int keptCount) {
    MysqlSources sources = requireNonNull(config.findMysql());
    RoutingRules current = rules;
    int joinedCount = config.getJoinedShardCount();
    for (SessionContext context : contexts) {
      context
          .getRouter()
          .getContext()
          .loop()
          .execute(() -> context.applyRules(sources, current, keptCount, joinedCount));
    }
  }

  private static RoutingRules createRules(ClusterConfig config, RuleLease lease) {
    return new RoutingRules(
        config.getPlacement(),
        config.revision().transition(),
        config.revision().ruleEpoch(),
        lease);
  }
}
