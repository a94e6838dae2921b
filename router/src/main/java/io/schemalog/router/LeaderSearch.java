package io.schemalog.router;

import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.TunnelSelector;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ServerStatus;
import io.schemalog.tracker.ShardStatus;

/** Asks for other routes to a shard whose leader does not confirm the view, but may be running. */
record LeaderSearch(EventLoop loop, ClusterView view, TunnelSelector tunnels) {
  void scheduleCheck() {
    loop.schedule(
        TunnelSelector.REPORT_INTERVAL,
        () -> {
          scheduleCheck();
          for (int shard = 0; shard < view.getShardCount(); shard++) {
            if (!view.isConnected(shard)) {
              reportCandidates(view.getShardStatus(shard));
            }
          }
        });
  }

  private void reportCandidates(ShardStatus status) {
    ServerStatus leader = status.primary();
    if (leader != null) {
      // Its heartbeats arrive, but requests may not.
      tunnels.reportSilence(leader.node());
    } else if (status.servers().stream().anyMatch(ServerStatus::isServing)) {
      status.servers().stream()
          .filter(server -> !server.reachable())
          .forEach(server -> tunnels.reportSilence(server.node()));
    }
  }
}
