package io.schemalog.rollout.driver;

import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.rollout.context.RolloutContext;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Holds a shard's step while none of its replicas is within the rollout's lag limit. */
record ReplicaLagGate(RolloutContext context, RolloutLease lease, @Nullable Duration maxLag) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * Waits, with the reason in the shard's progress, and returns whether it had to.
   *
   * @param hasFailed whether the rollout has failed elsewhere, which ends the wait
   */
  boolean waitForReplica(ShardProgress known, BooleanSupplier hasFailed) {
    boolean hasWaited = false;
    while (maxLag != null && !hasFailed.getAsBoolean()) {
      String reason = findHoldReason(fetchLagMillis(known.shard()), maxLag);
      if (reason == null) {
        break;
      }
      lease.setProgress(known.withHold(reason));
      hasWaited = true;
      lease.sleep(POLL_INTERVAL);
    }
    return hasWaited;
  }

  /** An apply delay counts as lag even on an idle shard, since the change would wait that long. */
  private Map<String, Long> fetchLagMillis(int shard) {
    Map<String, Long> lags = new TreeMap<>();
    if (context.followsMysql()) {
      try {
        context.fetchSourceStatus(shard).servers().stream()
            .filter(server ->
                server.isListed() && server.role().equals("replica") && server.lagSeconds() >= 0)
            .forEach(server -> lags.put(server.address(), server.lagSeconds() * 1000));
      } catch (UncheckedIOException _) {
        // No replica is known to be serving.
      }
      return lags;
    }
    context
        .serverStatuses()
        .apply(shard)
        .forEach((server, status) -> {
          if (status.role() == ServerRole.REPLICA) {
            lags.put(server.toString(), Math.max(status.lagMillis(), status.applyDelayMillis()));
          }
        });
    return lags;
  }

  private static @Nullable String findHoldReason(Map<String, Long> lagMillis, Duration maxLag) {
    if (lagMillis.values().stream().anyMatch(lag -> lag <= maxLag.toMillis())) {
      return null;
    }
    List<String> lags = new ArrayList<>();
    lagMillis.forEach((server, lag) ->
        lags.add(server + String.format(Locale.ROOT, " lags by %.1fs", lag / 1e3)));
    return "no replica is within "
        + ShardProgress.LAG_OPTION
        + " "
        + Durations.format(maxLag)
        + " ("
        + (lags.isEmpty() ? "none is serving" : String.join(", ", lags))
        + ")";
  }
}
