package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses, for all loops of a process, whether a server is reached directly or by a {@link Tunnel}
 * through a peer, its <em>gateway</em>. A route is chosen only after a handshake with the server
 * has succeeded on it, so a server that is dead or paused changes nothing. Its state belongs to one
 * loop, and its public methods are thread-safe. See journal/tunnels.md.
 */
public final class TunnelSelector {
  private static final Logger LOG = LoggerFactory.getLogger(TunnelSelector.class);

  /** The interval at which callers repeat {@link #reportSilence}. */
  public static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

  /** Outlasts an election, so that a lost machine causes no handshakes with its servers' peers. */
  private static final long PROBE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_REPORT_GAP_NANOS = 3 * REPORT_INTERVAL.toNanos();
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** How long the direct probe may outlast one through a gateway, and still be preferred. */
  private static final Duration DIRECT_PROBE_GRACE = Duration.ofMillis(150);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(4);
  private static final Duration RETURN_PROBE_INTERVAL = Duration.ofSeconds(1);

  /** The consecutive direct handshakes that end a tunnel which works. */
  private static final int RETURN_PROBE_COUNT = 3;

  private static final int MAX_CONCURRENT_SEARCH_COUNT = 64;

  private final NettyEventLoop loop;
  private final List<NettyEventLoop> users = new CopyOnWriteArrayList<>();
  private final Map<NodeName, NodeName> gateways = new ConcurrentHashMap<>();
  private final Map<NodeName, Target> targets = new HashMap<>();
  private int searchCount;

  /** Creates a selector that probes from {@code loop}. */
  public TunnelSelector(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Makes the connections of {@code user} follow this selector. Precedes the first of them. */
  public void addLoop(NettyEventLoop user) {
    users.add(user);
    user.getScope().tunnels = this;
  }

  /** Returns the number of servers that are reached through a gateway. */
  public int countTunnels() {
    return gateways.size();
  }

  /** Reports that {@code server} is needed and does not answer. */
  public void reportSilence(NodeName server) {
    loop.execute(() -> targets.computeIfAbsent(server, Target::new).onSilence());
  }

  /** Returns null if {@code node} is reached directly. */
  @Nullable NodeName findGateway(NodeName node) {
    return gateways.get(node);
  }

  /** The route to one server. */
  private final class Target {
    private final NodeName server;
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    private long lastReportNanos = loop.nanoTime();
    private long nextSearchNanos = lastReportNanos + PROBE_DELAY_NANOS;
    private boolean isSearching;
    private boolean isReturnProbeScheduled;

    Target(NodeName server) {
      this.server = server;
    }

    void onSilence() {
      long nowNanos = loop.nanoTime();
      if (nowNanos - lastReportNanos > MAX_REPORT_GAP_NANOS) {
        nextSearchNanos = nowNanos + PROBE_DELAY_NANOS;
        backoff.reset();
      }
      lastReportNanos = nowNanos;
      if (!isSearching
          && nowNanos - nextSearchNanos >= 0
          && searchCount < MAX_CONCURRENT_SEARCH_COUNT) {
        searchRoute();
      }
    }

    /** Probes all three routes at once. */
    private void searchRoute() {
      isSearching = true;
      searchCount++;
      Search search = new Search(this);
      for (NodeName peer : NodeName.serversOf(server.shard())) {
        search.addProbe(peer.equals(server) ? null : peer);
      }
      loop.schedule(PROBE_TIMEOUT, search::finish);
    }

    void onSearchFinished() {
      isSearching = false;
      searchCount--;
      nextSearchNanos = loop.nanoTime() + backoff.nextDelay().toNanos();
    }

    /** Connections on any other route are closed, so that their owners open new ones. */
    void useRoute(@Nullable NodeName gateway) {
      setGateway(gateway);
      for (NettyEventLoop user : users) {
        user.execute(() -> user.getScope().closeOutdatedRoutes(server));
      }
      if (!isReturnProbeScheduled) {
        scheduleReturnProbe(0);
      }
    }

    private void setGateway(@Nullable NodeName gateway) {
      NodeName previous = gateway == null ? gateways.remove(server) : gateways.put(server, gateway);
      if (!Objects.equals(previous, gateway)) {
        LOG.info(
            "connecting to {} {}", server, gateway == null ? "directly" : "through " + gateway);
      }
    }

    private void scheduleReturnProbe(int successCount) {
      if (successCount == RETURN_PROBE_COUNT) {
        // The tunnels work, so each owner leaves its own when that interrupts nothing.
        setGateway(null);
      }
      isReturnProbeScheduled = gateways.containsKey(server);
      if (isReturnProbeScheduled) {
        loop.schedule(
            RETURN_PROBE_INTERVAL,
            () -> {
              Connection<?> probe =
                  startProbe(
                      server, null, isOpen -> scheduleReturnProbe(isOpen ? successCount + 1 : 0));
              loop.schedule(PROBE_TIMEOUT, probe::close);
            });
      }
    }
  }

  /** One comparison of the routes to a server. */
  private final class Search {
    private final Target target;
    private final List<Connection<?>> probes = new ArrayList<>();
    private int failureCount;
    private boolean isFinished;

    Search(Target target) {
      this.target = target;
    }

    void addProbe(@Nullable NodeName gateway) {
      probes.add(
          startProbe(
              target.server,
              gateway,
              isOpen -> {
                if (isOpen) {
                  loop.schedule(
                      gateway == null ? Duration.ZERO : DIRECT_PROBE_GRACE, () -> choose(gateway));
                } else if (++failureCount == probes.size()) {
                  finish();
                }
              }));
    }

    void finish() {
      if (!isFinished) {
        isFinished = true;
        probes.forEach(Connection::close);
        target.onSearchFinished();
      }
    }

    private void choose(@Nullable NodeName gateway) {
      if (!isFinished) {
        finish();
        target.useRoute(gateway);
      }
    }
  }

  /** Tells {@code listener} once whether a handshake with {@code server} has succeeded. */
  private Connection<?> startProbe(
      NodeName server, @Nullable NodeName gateway, Consumer<Boolean> listener) {
    return loop.connect(
        server,
        gateway,
        Tunnel.PROTOCOL,
        new ConnectionHandler<>() {
          private boolean hasOpened;

          @Override
          public void onOpen(Connection<Integer> connection) {
            hasOpened = true;
            connection.close();
          }

          @Override
          public void onMessage(Connection<Integer> connection, Integer message) {}

          @Override
          public void onClose(Connection<Integer> connection, @Nullable Throwable cause) {
            listener.accept(hasOpened);
          }
        });
  }
}
