package io.schemalog.router.forwarding;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.cluster.ConfigRevision;
import org.jspecify.annotations.Nullable;

/**
 * What decides the shards of a router's statements.
 *
 * @param transition null unless the placement is being changed
 */
public record RoutingRules(
    Placement placement,
    ConfigRevision.@Nullable Transition transition,
    int epoch,
    RuleLease lease) {
  /** Returns rules that never change. */
  public static RoutingRules ofFixed(Placement placement) {
    return new RoutingRules(placement, null, 0, RuleLease.UNLIMITED);
  }

  /** Returns how many shards, from 0, have routed rows under both placements of a transition. */
  public int getMinShardCount() {
    return Math.min(placement.shardCount(), getTarget().shardCount());
  }

  /** Returns how many have them under either. */
  public int getMaxShardCount() {
    return Math.max(placement.shardCount(), getTarget().shardCount());
  }

  private Placement getTarget() {
    return transition == null ? placement : transition.target();
  }
}
