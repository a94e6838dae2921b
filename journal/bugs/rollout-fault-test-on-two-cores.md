# Why `MysqlRolloutFaultTest` times out on two busy cores

`../two-cores.md` could not exclude a stuck rollout. The unchanged test ran under `taskset` on two cores of a busy 32-core virtual machine, once in each row.

| Build | Busy loops on those cores | Result |
|---|---|---|
| 0.4.0 (be3cf3db) | 0 | Passes in 146 s |
| 41b4653f | 0 | Passes in 161 s |
| 0.4.0 | 2 | Fails after 222 s |
| 41b4653f | 2 | The third shard's statement does not begin within 120 s |
| 41b4653f, sampled | 2 | The same |
| 41b4653f, sampled, with all Schemalog nodes moved to other cores | 2 | The same |

**Cause.** The samples read each thread's `schedstat` and each server's process list every 10 s. The second shard's index takes 17 to 18 s of CPU time here, not the 10 s that the test assumes, first on
its primary and then on both replicas. Those threads were runnable all the time:

| Schemalog's nodes | Primary | Replicas, at the timeout |
|---|---|---|
| On the same cores, using a quarter of them | 26% of a core, done after 73 s | 17% each, about half done |
| On other cores | 35%, done after 53 s | 28% each, still executing |

The rollout was not stuck. It waited for a replica to execute the statement, as it must before it calls the shard saved.

**No fix.** The last row shows that the test fails even if Schemalog takes no time on those cores. The test uses CPU work as a timer, and so needs about a third of a core for each of MySQL's threads.
A test that held the statement by other means would not depend on that. This one is unchanged.

## A race in the test's own reader

One whole run failed when the test read a replica's binary log while its applier was writing it: MySQL reported an event as truncated. That read is now repeated, up to ten times. Its limits, timing and workload are as before.
