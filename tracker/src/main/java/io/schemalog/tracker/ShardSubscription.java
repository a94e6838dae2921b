package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.tracker.TrackerMessage.CheckPosition;
import io.schemalog.tracker.TrackerMessage.Confirm;
import io.schemalog.tracker.TrackerMessage.Confirmed;
import io.schemalog.tracker.TrackerMessage.DeclineCompact;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Fetch;
import io.schemalog.tracker.TrackerMessage.Fetched;
import io.schemalog.tracker.TrackerMessage.LimitHeartbeats;
import io.schemalog.tracker.TrackerMessage.PositionChecked;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import io.schemalog.tracker.TrackerMessage.Subscribe;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one shard's view current. Owned by the subscriber's event loop.
 *
 * <p>It first has the leader confirm a schema index, and from then on alternates between waiting
 * for one update and loading the objects that the update names. {@link #minimumIndex} only grows
 * and no update below it is accepted, so duplicates, reordering and stale servers cannot move the
 * view back. A heartbeat that is ahead of the view renews the subscription, which heals every loss.
 */
final class ShardSubscription implements HeartbeatLink.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSubscription.class);
  private static final long UNCONFIRMED = Long.MAX_VALUE;
  private static final long MAX_SOURCE_LAG_MILLIS = 1000;
  private static final int MAX_SMALL_DELTA_SIZE = 4;

  private final int shard;
  private final SubscriptionMode mode;
  private final ClusterView cluster;
  private final ObjectStore store;
  private final ObjectFetcher fetcher;
  private final List<HeartbeatLink> links;
  private final PendingRequests pending;
  private final ViewConfirmation confirmation;
  private final Comparator<HeartbeatLink> sourceOrder =
      Comparator.<HeartbeatLink, Boolean>comparing(link -> !isAhead(link))
          .thenComparing(ShardSubscription::isLagging)
          .thenComparingInt(HeartbeatLink::getSuspicion)
          .thenComparing(link -> !link.equals(findLeader()));

  /** The lowest schema index that the next view may have. */
  private long minimumIndex = UNCONFIRMED;

  /** The latest committed position that a server has reported. */
  private @Nullable LogPosition latestPosition;

  private boolean acceptsDelta;
  private boolean loading;
  private boolean behindAtLastTick;

  /** The consecutive deltas that arrived while an update was loading, as one. */
  private @Nullable Delta queuedDelta;

  /** The server that holds the subscription, if any does. */
  private @Nullable HeartbeatLink source;

  ShardSubscription(
      int shard,
      EventLoop loop,
      SubscriptionMode mode,
      ClusterView cluster,
      ObjectStore store,
      ObjectFetcher fetcher,
      ConnectionQueue connectionQueue) {
    this.shard = shard;
    this.mode = mode;
    this.cluster = cluster;
    this.store = store;
    this.fetcher = fetcher;
    this.pending = new PendingRequests(shard);
    this.confirmation =
        new ViewConfirmation(
            shard, loop, cluster, () -> confirm(PendingRequests.NO_TABLE), this::onIndexConfirmed);
    this.links =
        NodeName.serversOf(shard).stream()
            .map(node ->
                new HeartbeatLink(loop, node, cluster.getShardCount(), this, connectionQueue))
            .toList();
    publishStatus();
  }

  void start() {
    confirmation.request();
  }

  void close() {
    links.forEach(HeartbeatLink::close);
  }

  HeartbeatLink getLink(int member) {
    return links.get(member);
  }

  void catchUp(long index, CompletableFuture<ShardView> result) {
    ShardView view = cluster.getShardView(shard);
    if (view != null && view.schemaIndex() >= index) {
      result.complete(view);
      return;
    }
    boolean alreadyRenewed = pending.hasWaiters();
    pending.addWaiter(index, result);
    subscribe(!alreadyRenewed);
  }

  CompletableFuture<Confirmed> confirm(String table) {
    return pending.addConfirmation(table, findLeader());
  }

  void onTick() {
    links.forEach(HeartbeatLink::onTick);
    pending.onTick(findLeader());
    confirmation.onTick();
    boolean behind = !loading && (pending.hasWaiters() || links.stream().anyMatch(this::isAhead));
    if (behind && behindAtLastTick && source != null) {
      source.suspect();
    }
    subscribe(behind && behindAtLastTick);
    behindAtLastTick = behind;
  }

  /**
   * The indexes of different logs are not comparable, so a view must not mix them. A server gets
   * another log only by a restart, so each connection is verified once, when its server has
   * recovered. A term belongs to one log.
   */
  @Override
  public boolean admitHeartbeat(HeartbeatLink sender, Heartbeat heartbeat) {
    if (heartbeat.role() == ServerRole.RECOVERING) {
      return true;
    }
    if (!sender.isLogVerified()
        && latestPosition != null
        && latestPosition.term() != heartbeat.term()) {
      sender.send(new CheckPosition(latestPosition));
      return false;
    }
    sender.setLogVerified();
    if (heartbeat.role() == ServerRole.PRIMARY) {
      // A leader has applied the first entry of its term.
      observePosition(new LogPosition(shard, heartbeat.term(), heartbeat.appliedIndex()));
    }
    return true;
  }

  private void observePosition(LogPosition position) {
    if (latestPosition == null || position.index() > latestPosition.index()) {
      latestPosition = position;
    }
  }

  private void onPositionChecked(HeartbeatLink link, PositionChecked reply) {
    if (reply.isInLog()) {
      link.setLogVerified();
    } else {
      cluster
          .getRestoreNotice()
          .complete(
              "shard %d was restored from earlier data: the log of %s lacks position %s"
                  .formatted(shard, link.getStatus().node(), reply.position()));
    }
  }

  @Override
  public void onHeartbeat(HeartbeatLink link, boolean roleChanged) {
    publishStatus();
    if (roleChanged) {
      onRolesChanged();
    }
    subscribe(
        (roleChanged && mode == SubscriptionMode.ALL_SERVERS)
            || (link.equals(source) && isAhead(link)));
  }

  @Override
  public void onUnreachable(HeartbeatLink link) {
    publishStatus();
    if (link.equals(source)) {
      source = null;
    }
    fetcher.onDisconnected(link);
    onRolesChanged();
    subscribe(false);
  }

  @Override
  public void onMessage(HeartbeatLink link, TrackerMessage message) {
    switch (message) {
      case Update update -> onUpdate(link, update);
      case CompactDelta delta -> onCompactDelta(link, delta);
      case Fetched reply -> fetcher.onFetched(reply);
      case Confirmed reply -> pending.onConfirmed(link, reply);
      case PositionChecked reply -> onPositionChecked(link, reply);
      case Heartbeat _,
          Subscribe _,
          Fetch _,
          Confirm _,
          DeclineCompact _,
          LimitHeartbeats _,
          CheckPosition _ ->
          LOG.warn(
              "{} sent an unexpected {}",
              link.getStatus().node(),
              message.getClass().getSimpleName());
    }
  }

  /** A server's own position could predate a change that was saved before this router started. */
  private void onIndexConfirmed(long schemaIndex) {
    if (minimumIndex == UNCONFIRMED) {
      minimumIndex = schemaIndex;
      subscribe(true);
    }
  }

  /**
   * Subscribes to the best server if it does not hold the subscription, or if {@code renew} is set.
   */
  private void subscribe(boolean renew) {
    if (loading || minimumIndex == UNCONFIRMED) {
      return;
    }
    HeartbeatLink best = selectSource();
    if (best != null && (renew || !best.equals(source))) {
      for (HeartbeatLink link : links) {
        if (link.equals(best) || (mode == SubscriptionMode.ALL_SERVERS && isEligible(link))) {
          link.send(new Subscribe(minimumIndex, acceptsDelta));
        }
      }
    }
    source = best;
  }

  private @Nullable HeartbeatLink selectSource() {
    HeartbeatLink best = null;
    for (HeartbeatLink link : links) {
      if (isEligible(link) && (best == null || sourceOrder.compare(link, best) < 0)) {
        best = link;
      }
    }
    return best;
  }

  /** A lagging server is asked only for a change that it already has, never waited on. */
  private boolean isEligible(HeartbeatLink link) {
    return link.getStatus().isServing() && (!isLagging(link) || isAhead(link));
  }

  private static boolean isLagging(HeartbeatLink link) {
    return link.getStatus().role() != ServerRole.PRIMARY
        && link.getStatus().lagMillis() > MAX_SOURCE_LAG_MILLIS;
  }

  private boolean isAhead(HeartbeatLink link) {
    return link.getStatus().isServing() && link.getStatus().schemaIndex() >= minimumIndex;
  }

  /**
   * A renewed subscription repeats changes that were in flight, so a delta may overlap the view.
   * Those that were in flight behind a declined one are ignored, as after any gap.
   */
  private void onCompactDelta(HeartbeatLink link, CompactDelta compact) {
    if (!loading
        && (compact.previousIndex() >= minimumIndex || compact.position().index() < minimumIndex)) {
      return;
    }
    ShardView view = cluster.getShardView(shard);
    Delta delta = view == null || loading ? null : compact.expand(view, store);
    if (delta != null) {
      onUpdate(link, delta);
    } else {
      link.send(new DeclineCompact());
      subscribe(true);
    }
  }

  private void onUpdate(HeartbeatLink link, Update update) {
    if (loading) {
      if (update instanceof Delta delta && link.equals(source)) {
        queuedDelta =
            queuedDelta != null && queuedDelta.position().index() == delta.previousIndex()
                ? queuedDelta.append(delta)
                : delta;
      }
      return;
    }
    boolean isNewer = update.position().index() >= minimumIndex;
    if (!isNewer
        || (update instanceof Delta delta
            && (!acceptsDelta || delta.previousIndex() >= minimumIndex))) {
      return;
    }
    observePosition(update.position());
    loading = true;
    boolean small = update instanceof Delta delta && delta.tables().size() <= MAX_SMALL_DELTA_SIZE;
    fetcher.run(
        link, small, missing -> tryInstall(link, update, missing), () -> abandonUpdate(link));
  }

  /** Returns false if objects are missing, and true once the update is dealt with. */
  private boolean tryInstall(HeartbeatLink link, Update update, MissingObjects missing) {
    ShardView next = buildView(update, missing);
    if (next == null) {
      return false;
    }
    if (!next.catalog().hash().equals(update.catalogHash())) {
      LOG.error(
          "the delta to {} from {} does not give the announced catalog; requesting a snapshot",
          update.position(),
          link.getStatus().node());
      acceptsDelta = false;
      abandonUpdate(link);
      return true;
    }
    minimumIndex = next.schemaIndex() + 1;
    acceptsDelta = true;
    loading = false;
    behindAtLastTick = false;
    subscribe(true);
    cluster.setShardView(shard, next);
    confirmation.onView();
    pending.onView(next);
    Delta delta = queuedDelta;
    if (delta != null) {
      queuedDelta = null;
      onUpdate(link, delta);
    }
    return true;
  }

  private @Nullable ShardView buildView(Update update, MissingObjects missing) {
    return switch (update) {
      case Snapshot snapshot -> {
        Catalog catalog = store.resolveSubtree(snapshot.catalogHash(), missing);
        yield catalog == null ? null : ShardView.of(snapshot, catalog);
      }
      case Delta delta -> {
        ShardView view = requireNonNull(cluster.getShardView(shard));
        Catalog catalog = store.resolveDelta(view.catalog(), delta, missing);
        yield catalog == null ? null : view.advance(delta, catalog);
      }
    };
  }

  /** Leaves the retry to the next heartbeat or tick, so that a persistent failure cannot spin. */
  private void abandonUpdate(HeartbeatLink link) {
    link.suspect();
    loading = false;
    queuedDelta = null;
    source = null;
  }

  private void onRolesChanged() {
    HeartbeatLink leader = findLeader();
    if (leader != null) {
      pending.onLeaderChanged(leader);
    }
    cluster.notifyListeners(shard);
  }

  private @Nullable HeartbeatLink findLeader() {
    ServerStatus leader = cluster.getShardStatus(shard).primary();
    return leader == null ? null : links.get(leader.node().member());
  }

  private void publishStatus() {
    cluster.setShardStatus(
        shard, ShardStatus.of(links.stream().map(HeartbeatLink::getStatus).toList()));
  }
}
