package io.schemalog.router.web.monitor;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks every router for its health. */
public final class RouterMonitor {
  public enum RouterState {
    DOWN,
    DEGRADED,
    UP
  }

  /** {@code pageUrl} is that of its own status page; {@code problem} says why it is degraded. */
  public record Router(
      NodeName name, RouterState state, Since since, String pageUrl, @Nullable String problem) {}

  private final RolloutClient client;
  private final InstantSource clock;
  private final StateTimes<NodeName, RouterState> stateTimes = new StateTimes<>();

  public RouterMonitor(RolloutClient client, InstantSource clock) {
    this.client = client;
    this.clock = clock;
  }

  /** Blocks for a timeout if a router is silent. */
  public List<Router> readRouters(ClusterConfig config) {
    List<NodeName> names = config.routers().stream().map(NodeConfig::name).toList();
    Map<NodeName, RouterResponse.Status> statuses = client.getRouterStatuses(names);
    Map<NodeName, RouterState> states = new HashMap<>();
    names.forEach(name -> states.put(name, toState(statuses.get(name))));
    Map<NodeName, Since> times = stateTimes.observeStates(states, clock.millis());
    return names.stream()
        .map(name -> {
          RouterResponse.Status status = statuses.get(name);
          return new Router(
              name,
              toState(status),
              requireNonNull(times.get(name)),
              (config.usesTls() ? "https://" : "http://")
                  + config.getNode(name).httpAddress()
                  + "/",
              status == null ? null : status.problem());
        })
        .toList();
  }

  private static RouterState toState(RouterResponse.@Nullable Status status) {
    if (status == null) {
      return RouterState.DOWN;
    }
    return status.problem() == null ? RouterState.UP : RouterState.DEGRADED;
  }
}
