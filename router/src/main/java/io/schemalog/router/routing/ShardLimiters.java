package io.schemalog.router.routing;

/**
 * One loop's limiters for one shard. Its three kinds of statement wait in different queues: a
 * saturated log does not delay reads, nor a saturated primary its replicas.
 *
 * @param all the limiter of the whole loop, which sees the router's own queue. It does not count
 *     the statements that join a backlog of the other three
 */
record ShardLimiters(
    ConcurrencyLimiter all,
    ConcurrencyLimiter writes,
    ConcurrencyLimiter primaryReads,
    ConcurrencyLimiter replicaReads) {
  ShardLimiters(ConcurrencyLimiter all) {
    this(all, new ConcurrencyLimiter(), new ConcurrencyLimiter(), new ConcurrencyLimiter());
  }

  void restartWarmUp() {
    all.restartWarmUp();
    writes.restartWarmUp();
    primaryReads.restartWarmUp();
    replicaReads.restartWarmUp();
  }
}
