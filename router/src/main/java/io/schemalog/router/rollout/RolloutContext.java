package io.schemalog.router.rollout;

/** Everything outside the router that its rollout code depends on. */
record RolloutContext(PrimaryCaller control, Scheduler scheduler, int shardCount) {}
