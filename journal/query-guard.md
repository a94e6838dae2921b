# The router's side of the query guard

## Problem

A router's view is always a little old, shards differ for the length of a rollout, and a replica can be
minutes behind. A query must still run only on the structure it was planned for, a write must apply
once through a failover, and none of this may cost the common case a thread switch or a timer.

## Structure

A statement becomes one call per shard (`ShardCall`), which is held, in flight, suspended on the
tracker, or finished. Each attempt plans against the view again, at the cost of one catalog look-up and
one cache hit, so plan and stamp always come from the same view and there is nothing to invalidate.
One 25 ms tick per loop, running only while calls are open, enforces deadlines and retries held calls.
Role changes and reopened connections wake them at once.

## Decisions

**A write of unknown outcome is not replanned.** If its table was dropped meanwhile, replanning would
report 1146 for a write that may have been applied. The old plan is resent until a primary has looked
the request id up. `Overloaded` and `NotPrimary` are given without that look-up, so they resolve nothing.

**Silence is detected with a ping, not a timeout per query.** A timeout cannot tell a paused replica from
a long scan. After two silent ticks a link asks for the server's term; after four, reads move to another
server and new writes are held rather than sent, which keeps their outcome known. Ticks are counted
instead of time, so a paused router blames no server.

**Holding stops after `query_timeout` of outage.** Bounded queues per shard are not enough: the scarce
resource is the application's connection pool, which held statements fill. The first version kept the
outage's start until a later success, so a blip followed by only failing or replica statements made the
next failover fail everything at once. An outage now also ends when no call has noticed it for a second.

**"Yet to receive" or "dropped".** An error from the view is confirmed with the shard's primary, and the
other shards' views are refreshed before the router says that no shard has something. That refresh waits
half a second for stragglers, so a dead shard does not hold every typo for the full timeout.

| Test for a missing table | Failure |
|---|---|
| This shard has ever dropped the name | Re-creating a dropped table gives 1146 on shards yet to receive it |
| This shard once had the other shard's definition | The same if the definition is equal; and 40001 for ever if the shards diverged before one dropped it |
| **This shard has removed the name more often than the other** | Kept. Can misjudge while one shard has pruned a removal and the other has not. |

Columns are compared by id and name. The first test, "this shard once had the column", gave 1054 for a
column renamed and renamed back on a shard that was yet to receive the second rename. Columns are now
counted like tables, with the same weakness under pruning: a shard is behind if another has given the
column that name more often. Every shard that has the name is asked, since one that has had neither
rename has the same definition as one that has had both.

**Reads in a transaction stay on its shard.** The first version let a multi-shard read run outside a
transaction that was still empty, because PyMySQL opens one by default. The servers detect a lost update
from what a transaction has read, and that read would have escaped them. It is refused instead.

## Measured

Longest latency of one client updating one row while its primary is lost; 4 shards on one machine with
a load average of about 60 on 32 cores. No statement failed.

| Fault | Three runs, ms |
|---|---|
| SIGKILL | 136, 81, 69 |
| SIGTERM | 70, 94, 51 |
| SIGSTOP (election timeout 1.5 s) | 1,973, 1,694, 1,738 |

One failure of `FailoverTest` was the test's: it stopped a primary while the server killed by the
previous case had not yet started listening, and a shard rightly waits then. The test now begins each
case with all three servers recovered.

## Memory

A 14 MB `IN` list, within the packet limit, ran a 1 GB router out of memory after 20 s of collection;
parsing multiplied its size by more than 70. Statements now have a limit on values and tokens, and large
commands, unread results and prepared statements share router-wide budgets (`MemoryBudget`). With
those, that statement is refused in 0.2 s, and of 60 concurrent 15 MB inserts 11 ran and 49 were shed.

Sixty concurrent reads of one 15 MB value then livelocked the shard: the server queued every result,
closed the connection at its limit, and the router resent them all. Servers now hold reads while a
connection is congested, and all 60 succeed.
