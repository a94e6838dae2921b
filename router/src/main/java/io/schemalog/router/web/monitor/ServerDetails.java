package io.schemalog.router.web.monitor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks the servers of a few shards for what their heartbeats lack. Thread-safe. */
public final class ServerDetails {
  static final int MAX_SHARD_COUNT = 8;
  private static final Duration READ_INTERVAL = Duration.ofSeconds(3);

  private final ControlClient control;

  /** By the serving servers of a shard, so that no read waits for one that is down. */
  private final Cache<List<NodeName>, Sampler<Map<NodeName, ControlResponse.Status>>> samplers =
      Caffeine.newBuilder().maximumSize(4 * MAX_SHARD_COUNT).build();

  public ServerDetails(ControlClient control) {
    this.control = control;
  }

  /** Returns the current statuses of the serving servers. Blocks as {@link Sampler} does. */
  public Map<NodeName, ControlResponse.Status> sampleStatuses(List<ShardMonitor.Shard> shards) {
    List<Sampler<Map<NodeName, ControlResponse.Status>>> started =
        shards.stream().limit(MAX_SHARD_COUNT).map(this::getSampler).toList();
    started.forEach(Sampler::startRead);
    Map<NodeName, ControlResponse.Status> statuses = new HashMap<>();
    for (Sampler<Map<NodeName, ControlResponse.Status>> sampler : started) {
      Map<NodeName, ControlResponse.Status> current = sampler.getSample().findCurrentValue();
      statuses.putAll(current == null ? Map.of() : current);
    }
    return statuses;
  }

  private Sampler<Map<NodeName, ControlResponse.Status>> getSampler(ShardMonitor.Shard shard) {
    return samplers.get(
        shard.servers().stream()
            .filter(ShardMonitor.Server::isServing)
            .map(ShardMonitor.Server::name)
            .toList(),
        servers ->
            new Sampler<>(() -> control.getStatuses(servers), READ_INTERVAL, System::nanoTime));
  }

  /** Returns the prune floor of the primary of {@code shard}, if that has answered. */
  public static @Nullable LogPosition findPruneFloor(
      ShardMonitor.Shard shard, Map<NodeName, ControlResponse.Status> statuses) {
    return shard.servers().stream()
        .filter(server -> server.state() == ShardMonitor.ServerState.PRIMARY)
        .map(server -> statuses.get(server.name()))
        .filter(status -> status != null)
        .map(ControlResponse.Status::oldestPosition)
        .findFirst()
        .orElse(null);
  }
}
