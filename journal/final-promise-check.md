# The last check of the promises

Problem: the promises had to be checked again after the last fixes, from outside and under load. The
[fault harness](fault-harness.md) never partitions the network, so it passes with the term witness removed. This check ran
the harness unaltered, and added a separate recording client for partitions.

Commits: de81c5a, then de695d9, which fixes the one violation found. One 32-core virtual machine, with a load average of up
to 54 from these runs and other work, so the runs say nothing about speed.

## Promises

| Promise | Harness | Recording client |
|---|---|---|
| 1. A saved change survives failover | Yes | Under partitions; `40001` from DDL leaves no change |
| 2. A query runs on its planned structure | Yes | Under partitions |
| 3. A reader decodes at its position, or is refused | Yes | A reader on the minority side delivers exactly the full stream |
| 4. A view is monotonic, and at most 10 s old while connected | Without partitions | Under partitions: **violated on de81c5a** |
| 5. Unchanged tables are not blocked | Yes | Only that they get no error 9001 |
| Primary reads are linearizable, even on a deposed primary | Not on a deposed primary | Point, multi-shard and transactional reads, update conditions, and error 1146 |
| A write applies once; `40001` means no effect | Yes | Each write has a unique token, looked up in the stream |
| One-way partitions are tolerated | No | Yes |
| An old, empty or damaged disk is repaired | Yes | No |
| A server with a full disk exits and recovers | No | Yes |
| A server can be replaced while its process runs | No | Yes |

## The harness

`bin/schemalog bench faults --duration DURATION --concurrent-faults 3`. Both runs injected all 17 kinds of fault.

| Commit | Duration | Seed | Faults | Answers | Saved changes | Row events | Failed requests | Violations |
|---|---|---|---|---|---|---|---|---|
| de81c5a | 22 min | 2053202251 | 465 | 1,334,200 | 6,313 | 3,359,411 | 3,171 | 0 |
| de695d9 | 10 min | 1790302072 | 216 | 604,958 | 2,869 | 1,562,331 | 348 | 0 |

## The recording client

A PyMySQL script, not kept in the repository, records every request on one monotonic clock. The cluster has two shards and
TLS. Three server hosts and three routers each have a network namespace, and routing rules drop packets between them. The
client reaches every router, and keeps replacing a column by rollouts and creating tables. Except in the 40 s runs, one host
has an `election_timeout` of 8 s, so that its primaries outlive the election of their successors by several seconds.

- **Mixed:** the primary cut off with a router, or alone; that router also reaching one replica; one-way loss in each
  direction; replies to a router lost; one replica cut off; flapping.
- **Witness:** the primary is cut off, and just before the election a router is cut off too, paused, or both. Reads reach that
  router as soon as the new primary has acknowledged a write.
- **40 s:** the primary and one router are cut off, with default settings. In the last two such runs the column is replaced by DDL on each shard.
- **Disk:** one to three hosts' disks are filled six times, which made 8 writes fail and their servers exit. Then two cut-off
  primaries are replaced while they run; both exited after the partition ended.

| Commit | Run | Read mode | Faults | Requests | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| de81c5a | Mixed | `term_witness` | 20 | 207,113 | 51,065 | 0 |
| de81c5a | Mixed | `read_index` | 20 | 211,473 | 52,596 | 0 |
| de81c5a | Witness | `term_witness` | 16 | 192,707 | 50,338 | 0 |
| de81c5a | Disk | `term_witness` | 7 | 155,056 | 41,654 | 281 stale views |
| de81c5a | 40 s | `term_witness` | 1 | 36,669 | 7,740 | 616 stale views |
| de81c5a | 40 s | `term_witness` | 1 | 36,144 | 8,382 | 679 stale views |
| de695d9 | 40 s | `term_witness` | 1 | 41,766 | 9,224 | 0 |
| de695d9 | Mixed | `term_witness` | 17 | 172,226 | 43,214 | 0 |
| de695d9 | Mixed | `read_index` | 17 | 174,321 | 46,600 | 0 |
| de695d9 | Witness | `term_witness` | 13 | 136,451 | 37,547 | 0 |

None had a stale primary read, a lost or repeated write, a `40001` with an effect, a wrong column or a view that went back.

### Can it fail?

| Planted | Run | Result |
|---|---|---|
| The router ignores the term witness | The primary cut off with a router, once | **Not detected** |
| The same | Witness, 2 faults | 65 stale reads |
| The primary skips the `read_index` confirmation | The primary cut off with a router, once | 1,982 stale reads |
| Seven edits of a record: a lost write, a repeated write, `40001` with an effect, a view that goes back, reordered columns, a lost change, a gap in a reader | | Each detected |

The first row was a wrong guess: a plain partition does not exercise the witness. A router gives up on a silent replica after
100 ms and falls back to `read_index`, long before the election ends. The witness runs were written for that reason.

## Findings

1. **A router that was cut off together with one server showed `connected = 1` and a stale view** for as long as the partition
   lasted, because any reachable server that was not recovering counted. Since de695d9 only a reachable primary counts, and
   the same partition shows `connected = 0` after 2.1 s. The fix corrects the report; the view is as old as before. The
   checker's first version excused stale views during partitions, and only a counter of those excuses revealed this.
2. **Through such a router, `@replica` reads return a superseded structure,** that of the router's view: 685 reads on de695d9,
   up to 35.6 s after another router had answered with the new one. Names and values agree, so promise 2 holds, but "never an
   old structure" is true only relative to that view.
3. One `rollout start` during a 40 s partition failed with "the primary of shard 0 did not answer within 30s", although the
   majority side was serving. The message suggests that it went through the cut-off router. It is reproduced and
   fixed in [rollout-start-failover.md](rollout-start-failover.md).

## Not checked

- Power loss, torn writes and failed syncs; packet delay, duplication and reordering; a stopped clock. Only the simulator has these.
- Partitions combined with kills, damaged disks, pruning, snapshots or prepared statements.
- Full disks and replacement on de695d9.
- `transaction_mode: multi`, and `pause`, `cancel` and `revert` of a rollout under faults.
- Separate machines, more than four shards, and production load. The harness runs had one pruning refusal each.

## The check after the performance changes

Since dfb1256 came hedged witnesses and replica reads, adaptive pings and heartbeats, overlapping read index rounds, reused row
arrays, paced DDL, pipelined deltas, compressed streams, and `rollout start` through another router. The promises are those of
the first table. Commits: ea686f0, then c3129f4, which fixes finding 1, and 8055c7d, which has the same product code. Each
cluster had about four cores of the same machine, often saturated.

### The harness, unaltered

`bench faults --concurrent-faults 3 --set primary_read_mode=MODE`, with `--set tls=always` where marked.

| Commit | Read mode | Duration | Seed | Faults (kinds) | Answers | Saved changes | Row events | Failed requests | Violations |
|---|---|---|---|---|---|---|---|---|---|
| ea686f0 | `term_witness` | 21 min | 794544981 | 273 (17) | 1,222,516 | 3,537 | 2,786,877 | 69,089 | 0 |
| ea686f0 | `read_index`, TLS | 21 min | 1040090669 | 236 (17) | 1,200,056 | 3,295 | 2,687,872 | 84,032 | 0 |
| 8055c7d | `term_witness`, TLS | 6 min | 1089943946 | 90 (17) | 368,301 | 1,028 | 760,772 | 12,697 | 0 |
| 8055c7d | `read_index` | 6 min | 1347218163 | 94 (17) | 360,377 | 1,187 | 802,333 | 6,362 | 0 |

### A new recording client

It is again a PyMySQL script outside the repository, on two shards, three routers and TLS. Each of six hosts has a network
namespace. A forwarder between them drops, holds, duplicates and reorders packets. In the partition runs it adds 0, 3 or 6 ms each
way, so that read index rounds overlap, and one host has an `election_timeout` of 8 s. Every row that a client read must equal a
row image in the stream. The client also runs DDL on each shard, rollouts, and a reader on the minority side.

- **Deposed:** one router still reaches the old primary. The replicas' answers to that router or primary are dropped, or held until
  the successor has acknowledged writes.
- **Mixed:** those, and one-way loss, 5% loss, flapping and a 28 s partition.
- **Failover:** default settings; alternately, a primary is killed or its host is cut off for 5 s.

| Commit | Run | Read mode | Faults | Requests | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| ea686f0 | Mixed | `read_index` | 7 | 119,942 | 18,783 | 0 |
| ea686f0 | Mixed | `term_witness` | 12 | 241,033 | 43,974 | 3 old views (finding 2) |
| ea686f0 | Failover | `read_index` | 9 | 140,375 | 24,884 | Target 13 (finding 1) |
| c3129f4 | Failover | `read_index` | 43 | 1,004,530 | 209,686 | 0 |
| c3129f4 | Failover | `term_witness` | 15 | 348,628 | 73,695 | 0 |
| c3129f4 | Deposed | `read_index` | 14 | 260,259 | 49,456 | 0 |
| c3129f4 | Deposed | `term_witness` | 14 | 245,659 | 47,094 | 0 |
| 8055c7d | Mixed | `read_index` | 13 | 263,226 | 46,555 | 3 old views (finding 2) |
| 8055c7d | Mixed | `term_witness` | 10 | 216,797 | 39,790 | 2 old views (finding 2) |

Target 13, as the time until every router has acknowledged a write that was sent after the fault:

| Commit | Read mode | Requests/s | After a kill (target 1.5 s) | After a silent loss (target 3 s) | Autocommit errors |
|---|---|---|---|---|---|
| ea686f0 | `read_index` | 700 | 0.22 to 0.92 s four times, and **20.0 s** | 1.80 to 2.39 s | **1,622** |
| c3129f4 | `read_index` | 1,652 | 0.05 to 0.60 s | 1.66 to 2.24 s | 0 |
| c3129f4 | `term_witness` | 1,659 | 0.10 to 0.34 s | 1.68 to 2.29 s | 0 |

The peak for two shards is 2,340 requests/s, which this closed-loop client did not reach.

| Planted | Result |
|---|---|
| The router ignores the term witness | 14 stale rows in one fault |
| A read joins a read index round that was sent before it arrived | 5 stale reads in one fault |
| Ten edits of a record: a lost or repeated write, `40001` with an effect, a lost change, an old view, read or replica structure, swapped values, a torn row, a gap in a reader | Each detected |

### Findings of this check

1. **After a partition, a router could refuse a healthy shard for up to 30 s.** The server's side of a query connection ends at
   `TCP_USER_TIMEOUT` without a reset. If the router's only ping had been acknowledged, it sent nothing more until the keepalive.
   dfb1256 also pings only once. The first guess, retransmission backoff, was wrong: after a plain 16 s partition, reads resumed in 1.3 s.
   To reproduce it, pause a replica for 1.5 s, cut it off from the routers for 10 s, and promote it. Reads resumed 16.5, 18.7 and
   18.8 s after the partition. Since c3129f4 the ping repeats every 500 ms, and they resumed after 1.1 s, twice.
2. **On reconnection, `connected` is 1 before the view has caught up.** Eight samples in three runs were 12 to 24 s old, all within 0.17 s of
   the reconnection. Promise 4 allows 10 s, but `docs/connecting.md` said "at most 10 s old", and is corrected. Reporting 0 until
   the view is current was rejected: a router that never catches up would then pass the harness. Otherwise the oldest view with
   `connected = 1` was 8.4 s old, on a deposed primary with the 8 s `election_timeout`. By the code, a primary that is cut off
   steps down up to half an `election_timeout` after its successor's election, so a setting above 20 s could break promise 4. That was not run.
3. **With saturated cores, the optimizing compiler costs availability after restarts.** In 4-minute harness runs with one seed and 14
   nodes on four cores, 957 requests failed on dfb1256, and 4,362 and 3,054 on c3129f4. With
   `SCHEMALOG_SERVER_OPTIONS=-XX:TieredStopAtLevel=1`, 263 did. None had a violation.
4. The 21-minute runs counted autocommit errors during a primary's kill (261 with `read_index`, 0 with `term_witness`) and pause
   (448 and 281), although writes resumed within 0.99 and 2.5 s. They were not traced. The counter includes requests that were queued
   during an earlier fault, and the four 4-minute runs had none.

Not checked this time: full disks, replacement, and the items under "Not checked" above, except packet delay, duplication and reordering.
