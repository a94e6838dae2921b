package io.schemalog.router.web.monitor;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ServerStatus;
import io.schemalog.tracker.ShardStatus;
import io.schemalog.tracker.ShardView;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The states of shards and servers, from the heartbeats that the router receives anyway. It sends
 * nothing. It follows the view from the router's start, so that a page opened during an incident
 * knows when that began. Written by the control loop; read by any thread.
 */
public final class ShardMonitor {
  public static final long LAGGING_MILLIS = 5_000;

  /** The view announces no change of a lag. */
  private static final Duration LAG_INTERVAL = Duration.ofSeconds(1);

  public enum ServerState {
    DOWN,
    RECOVERING,
    REPLICA,
    PRIMARY
  }

  /**
   * One server at one moment.
   *
   * @param lagMillis null unless it is a replica
   * @param laggingSince when its lag reached {@link #LAGGING_MILLIS}; null once it has caught up
   */
  public record Server(
      NodeName name,
      ServerState state,
      Since since,
      @Nullable Long lagMillis,
      @Nullable Since laggingSince) {
    public boolean isServing() {
      return state == ServerState.REPLICA || state == ServerState.PRIMARY;
    }

    public boolean lagsBy(long millis) {
      return lagMillis != null && lagMillis >= millis;
    }
  }

  /**
   * One shard at one moment.
   *
   * @param since when it gained or lost its primary
   * @param currentView null unless the view is known to have every saved change
   */
  public record Shard(
      int number,
      boolean hasPrimary,
      Since since,
      List<Server> servers,
      @Nullable ShardView currentView) {
    /**
     * A view is current only while its MySQL shard is followed, which serves only with a primary.
     */
    public Shard applySource(@Nullable SourceStatus source) {
      if (source == null || source.state() == SourceStatus.State.FOLLOWING) {
        return this;
      }
      boolean isServing =
          source.state() != SourceStatus.State.WAITING
              && source.servers().stream().anyMatch(server -> !server.role().equals("down"));
      return new Shard(number, hasPrimary && isServing, since, servers, null);
    }
  }

  public static List<Shard> applySources(
      List<Shard> shards, Sampler.Sample<Map<Integer, SourceStatus>> sample) {
    Map<Integer, SourceStatus> sources = sample.value();
    return sources == null
        ? shards
        : shards.stream().map(shard -> shard.applySource(sources.get(shard.number()))).toList();
  }

  private final ClusterView view;
  private final InstantSource clock;

  /** Each shard at its last change of state. Only the states and their times are read. */
  private final Map<Integer, Shard> transitions = new ConcurrentHashMap<>();

  /** Must be called before the view's subscriber starts. */
  public ShardMonitor(ClusterView view, EventLoop controlLoop, InstantSource clock) {
    this.view = view;
    this.clock = clock;
    recordPeriodically(controlLoop);
    view.addListener(this::recordTransition);
  }

  public List<Shard> listShards() {
    return IntStream.range(0, view.getShardCount())
        .mapToObj(number ->
            describeShard(number, view.isConnected(number) ? view.getShardView(number) : null))
        .toList();
  }

  private void recordPeriodically(EventLoop loop) {
    IntStream.range(0, view.getShardCount()).forEach(this::recordTransition);
    var _ = loop.schedule(LAG_INTERVAL, () -> recordPeriodically(loop));
  }

  private void recordTransition(int number) {
    transitions.put(number, describeShard(number, null));
  }

  private Shard describeShard(int number, @Nullable ShardView currentView) {
    Shard previous = transitions.get(number);
    ShardStatus status = view.getShardStatus(number);
    long nowMillis = clock.millis();
    List<Server> servers = new ArrayList<>();
    for (ServerStatus server : status.servers()) {
      ServerState state = toState(server);
      Server before = previous == null ? null : previous.servers().get(servers.size());
      // A server's first heartbeat does not tell for how long it has had its role.
      boolean isFirstContact =
          before == null || (before.state() == ServerState.DOWN && !before.since().isExact());
      Since laggingSince = before == null ? null : before.laggingSince();
      if (state == ServerState.REPLICA && server.lagMillis() >= LAGGING_MILLIS) {
        boolean wasServing = before != null && before.isServing();
        laggingSince = laggingSince != null ? laggingSince : new Since(nowMillis, wasServing);
      } else if (state != ServerState.DOWN) {
        laggingSince = null;
      }
      servers.add(
          new Server(
              server.node(),
              state,
              before != null && before.state() == state
                  ? before.since()
                  : new Since(nowMillis, !isFirstContact),
              state == ServerState.REPLICA ? server.lagMillis() : null,
              laggingSince));
    }
    boolean hasPrimary = status.primary() != null;
    Since since =
        previous != null && previous.hasPrimary() == hasPrimary
            ? previous.since()
            : new Since(nowMillis, previous != null);
    return new Shard(number, hasPrimary, since, servers, currentView);
  }

  private static ServerState toState(ServerStatus server) {
    if (!server.reachable()) {
      return ServerState.DOWN;
    }
    return switch (server.role()) {
      case RECOVERING -> ServerState.RECOVERING;
      case REPLICA -> ServerState.REPLICA;
      case PRIMARY -> ServerState.PRIMARY;
    };
  }
}
