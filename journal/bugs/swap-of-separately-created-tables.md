# A swap mixed tables that separate rollouts had created

**Found by** an independent tester (a model).

**Symptom.** Two tables were created with `--shards 0` and then `--shards 1`. While their swap rolled out, a read returned rows of both, and a `DELETE` emptied another table on each shard.

**Cause.** A table's identity across shards was its first name and the rollout that created it, so the shards had nothing in common.

**Fix.** The first name alone is now a second identity.

**Test.** `TableIdentityTest`.

**Cost.** Four more bytes in a result.

**A regression.** An independent tester (a model) showed that a table which replaced a once swapped one was taken for the name's first table, and got 9001 during that rollout. Such a table now has no second identity.
At first that also applied after a cut-over, where another tester showed that it hid a swap. DDL on `orders:N` has no rollout, so its tables still get that refusal, until [generations](swap-in-a-reload-cycle.md).

**Left.** From the second swap of a reload cycle on, both tables have the same first name. Ranking them by age was considered and rejected: the live table's rank changes when a shard drops the other,
which would refuse its reads during every such drop. [Generations](swap-in-a-reload-cycle.md) fixed it.
