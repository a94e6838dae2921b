package io.schemalog.router.rollout;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Everything outside the router that its rollout code depends on.
 *
 * @param serverStatuses blocks, and gives the statuses of those servers of a shard that answer
 */
record RolloutContext(
    PrimaryCaller control,
    IntFunction<Map<NodeName, ControlResponse.Status>> serverStatuses,
    Scheduler scheduler,
    int shardCount) {}
