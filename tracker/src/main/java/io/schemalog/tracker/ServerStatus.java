package io.schemalog.tracker;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;

/** A server's last heartbeat, and whether it is still being heard. */
public record ServerStatus(
    NodeName node,
    boolean reachable,
    ServerRole role,
    long term,
    long appliedIndex,
    long schemaIndex,
    long lagMillis) {
  static ServerStatus of(NodeName node, boolean reachable, Heartbeat heartbeat) {
    return new ServerStatus(
        node,
        reachable,
        heartbeat.role(),
        heartbeat.term(),
        heartbeat.appliedIndex(),
        heartbeat.schemaIndex(),
        heartbeat.lagMillis());
  }

  /** Returns whether the server is reachable and has finished recovering. */
  public boolean isServing() {
    return reachable && role != ServerRole.RECOVERING;
  }
}
