package io.schemalog.workload.load;

/**
 * One row of a router's {@code SHOW SHARD VERSIONS}. The router had this view at some time between
 * {@code sentNanos} and {@code receivedNanos}.
 */
public record ShardViewSample(
    int routerIndex,
    int shard,
    long schemaTerm,
    long schemaIndex,
    String catalogHash,
    String primary,
    boolean connected,
    long sentNanos,
    long receivedNanos) {}
