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
