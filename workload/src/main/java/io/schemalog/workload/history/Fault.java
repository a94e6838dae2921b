package io.schemalog.workload.history;

import io.schemalog.protocol.cluster.NodeName;

/**
 * One injected fault.
 *
 * @param node the router, or one of the affected servers
 * @param repairNanos just before the node was started or resumed, or when a promotion in MySQL had
 *     ended
 * @param endNanos when the node served again
 */
public record Fault(
    FaultKind kind, NodeName node, long startNanos, long repairNanos, long endNanos) {
  boolean affectsShard(int shard) {
    return !node.isServer() || node.shard() == shard;
  }
}
