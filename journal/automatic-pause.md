# The automatic pause

**Problem.** A rollout went on through all shards while every statement on the changed ones failed. It should stop within its first tenth. A false pause is costly too:
shards differ in load and latency by orders of magnitude, machines are noisy, and the step itself stalls statements.

## What is compared

| Option | Verdict |
|---|---|
| A table's pooled errors and p99, changed against unchanged | Not built. A hot first shard, or a slow machine under the first shards, is worse from the start. |
| A significance test on single executions | Not built. Executions are not independent: one stall releases thousands. |
| Each shape on each shard against its own past and the unchanged shards, with one median for each half second | Chosen. A stall counts once, and a hot shard has one vote. |

Errors such as 1054 depend only on the shape and the definition, so five on one shard suffice if the shape works elsewhere. Everything else could be a tenant or a machine.
It counts if it began with the change on most changed shards, and either the shard's other statements are unaffected, or it began on two shards at least 2 s apart.
A failover explains any latency, so the driver compares the shard's primary with the one at its start.

The pause is an ordinary `pausing` in a new epoch. A stop between two steps would have been simpler, but lets an hour's copy of the next shard cut over.
The accepted evidence is the error number or "slow", not the shape: one rename breaks many shapes, and the rarer ones would each pause it again.

DDL through a router is not paused. Its client would wait without end, or get an error with the shards left different in the middle of a migration.

## What the simulation found

`HarmSimulationTest` with 1,000 seeds of 4 to 64 shards. The first version failed four of its scenarios:

| Scenario | Failure | Fix |
|---|---|---|
| A backlog drains for up to 15 s after each step | Paused for many seeds. The recently changed shards were too young to show their recovery, and outvoted the others. | Only shards that have been observed for 4.5 s are evidence. |
| A flash sale on the first shard | 3 false pauses. The last second before it happened to be busy, so the load had not "doubled". | The median of the earlier rates. |
| A broken deploy near the end | 2 false pauses. The one unchanged shard had no execution yet. | A shape that has worked on the new definition is not blamed on it. |
| A narrowed column at about 4 statements a second on the first shard | Missed: fewer than 3 errors by the end of the wait. | None. The test runs at 13 or more, and the manual names the limit. |

A second run still had 2 false pauses in the 7,000 harmless rollouts, and one narrowed column in 1,000 stopped at the third shard instead of the second. Of 31 draining shards, two seemed
not to recover by chance; now most must not. And the last unchanged shard lacked a deploy's error in one interval; its share now decays instead.

## What real clusters found

- The baseline's six intervals reached the gate one by one. It saw the first, empty one, took the tables for idle and opened. It now waits for all.
- A client whose scan takes a second ends nothing in most intervals, and looked idle. Routers now report long-running statements, and one such execution counts for the intervals that it spans.
- A scan that warms up, from 1.1 s to 0.45 s, looks like a draining backlog. It paused only after 9 s, when the wait nearly ended. The wait now lasts while the shard is slow.
- Error 9001 was ignored as transient. On MySQL, an `INSERT` without a column list gets it on every shard from the first added column on, and 1136 only at the end. It now counts where a shape that ran on one shard
  keeps getting it. Reads of several shards get it by design during a swap, and a pause would prolong that.
- On separate machines, two harmless rollouts paused when one changed shard's machine saturated. The rule for one severely slow shard accepted any other shape that seemed spared, and among dozens one may by chance, or because
  a replica serves it. The shard's reads of other tables now decide, if there are enough. The simulation has that case; the real runs had no record of the shapes, so the cause is inferred.
