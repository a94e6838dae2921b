# Checking the promises of 0.4.0 from outside

## Problem

The project's recorder and checkers share their assumptions with the code that they check. This check was written from the manual,
in Python, with PyMySQL and the `schemalog` command. It shares no code with the project or [the last check](promise-check-0.3.0.md),
and is not in the repository.

## Method

Sixteen clients on two routers record each statement with its start, end and result. Keys are exponentially distributed. Every write
increments a counter and stores a unique token, and each text value names its column. The final stream gives each row's states by
log index, and every answer must be one of them, in real-time order across its shard.

Three loops change the schema throughout: `--keep-old-names` renames with `complete` or `revert`, additions, widenings and drops; column
swaps, reordering and `DROP z, ADD z`; table swaps and new tables. On MySQL the clients only write, directly, and the DDL has no aliases.
Three `stream` commands (to a file, from a snapshot, and with `--exec`) get SIGKILL or SIGTERM every 5 to 45 s.

A pass runs six clusters of two shards in parallel, for four to six minutes:

| Part | Faults, one after another |
|---|---|
| Stand-in, with and without `tls: always` | SIGKILL of a primary, replica, shard or router; SIGTERM; SIGSTOP for up to 12 s, also with delayed replicas; empty and old disks; `cluster replace`; `replica promote` |
| MySQL 8.4 | Failovers that lose DDL and writes, also while the shard's leader is killed; switchovers; paused and killed MySQL servers; killed, paused and emptied nodes; last, the promotion of a stale replica |
| Overload | 96 scanning clients; 400 writers of one row; 2,400 connections to a router that is paused 99% of the time. A primary fails during each. |
| Upgrade from `7bfe812`, with and without `datagrams: never` | Three servers and a router one by one, with promotions, kills, pauses and empty disks in between; then `cluster restart`. Two consumers and half of the rollout commands are 0.3.0's. |

## Promises

| Promise | The record must show |
|---|---|
| 1: a saved change survives | Each acknowledged DDL once on each shard; every position that `history` or a view showed in the final log; equal histories on three servers |
| 2: a query runs on its structure | Labels, order and values of a real state; each write in the columns that it named; no merge of swapped columns |
| 3: decode at P, or refuse | Each consumer run is a contiguous part of the final stream, with repeats only after SIGKILL; `before` equals the mirror; snapshots equal the mirror at their position; mirrors equal the tables; status 3 below the prune floor |
| 4: views | Never backward, also across restarts; only saved positions; at most 10 s stale while connected |
| 5: reloads block nothing | Outside faults, no read of the unchanged table takes 1 s; none ever gets 9001 |
| Reads | On a primary, linearizable by key, index and range. On a replica, a real row under a definition no older than the router's view. |
| Writes | Acknowledged: once. Refused: never, although the client then sends `COMMIT`. Unknown: at most once. Transactions are atomic, and their snapshots repeat. |
| A failover is only latency | No 9002, 9004 or 9005 in autocommit, unless a shard lacks a majority or the router is paused |
| Compatible changes and aliases | No 9001 or 1054 for a valid name |
| Overload | Scans and a hot row get no other statement refused; a refusal of the excess load takes at least 50 ms |
| MySQL | The stream has exactly the GTIDs of the final primary's row changes and DDL, in order. Nothing that a failover lost was announced. A fork stops the shard, and `cluster resync` refuses earlier positions. |
| Upgrade | All of the stand-in's rules; both releases' consumers get the same values |

**The checker can fail.** It reported each of 29 kinds of corruption, planted in the second pass's records: 26 in a stand-in record and 19 in the MySQL one.

## The first three passes

Other work shared the machine, at load averages of up to 280 on 32 cores, so latencies say little. The second and third passes had 24 cores.

| | `4972c53e` | `5b289dec` | `c7df853f`, the third pass |
|---|---|---|---|
| Requests | 1,179,453 | 705,475 | 866,068 |
| Faults, with the upgrades' restarts | 117 | 112 | 146 |
| MySQL failovers and switchovers among them | 9 | 5 | 6 |
| Schema changes, counted on each shard | 5,536 | 4,037 | 4,219 |
| Consumer runs; their events | 417; 2,912,426 | 355; 1,828,277 | 343; 2,452,612 |
| Writes that MySQL acknowledged and lost, and that no consumer got | 1,708 | 427 | 709 |
| Wrong answers, wrong events, lost or repeated writes | 0 | 0 | 0 |
| Unexpected errors, explained below | 7 | 13 | 1 |

The first column has seven runs. Its first MySQL run is not counted: the recorder rebuilt a replica under the former primary's `server_id`,
so MySQL's replication broke. That part was repeated, with a third stand-in run.

`bench faults --duration 5m` ran three times:

| | `5b289dec`, beside the pass and CI | `5b289dec`, afterwards, for diagnosis | `c7df853f`, after the pass |
|---|---|---|---|
| Seed | 453825344 | 453825344 | 1060339519 |
| Load average | About 110 | About 35 | About 40 |
| Faults; answers checked | 62; 286,085 | 71; 308,730 | 69; 303,682 |
| Requests in the first 10 s, of about 10,000 due | 1,636 | 9,944 | 9,952 |
| The generator's p99 send delay | 5,177 ms | 6 ms | 4 ms |
| Failed requests | 19,847 | 286 | 126 |
| Violations | **740 `BLOCKED_QUERY`**, exit status 1 | 0 | 0 |

### Findings

- **`bench faults` failed on the saturated machine.** It counted 740 blocked requests on unchanged tables, and no violation of another kind. It prints
  only eight: each was a transaction that succeeded after 2 to 4 s, in the first 10 s of load, while seven clusters were starting. CPU starvation
  is the likely cause, since the generator itself was seconds late. That is an inference: the other 732 were not examined, and later runs do not cancel the first.
- **This check missed a stale read**, which [the overload benchmark](overload-measurements.md#stale-reads-on-a-saturated-shard) found and `c7df853f` fixes:
  a primary read that is older than an earlier replica read. The checker had no such rule. With one added, which reports a planted case, the records of all three passes
  still show none. So this load does not reach that fault, and the third pass does not confirm its fix. The saturation part below does.
- **A paused router keeps its transactions' locks.** Autocommit writes of those rows get 1213 after the documented 5 s. The checker
  did not expect that. After the first pass it was allowed while a router is paused; the later passes' 14 were behind transactions of the throttled router.
- A statement that changes no definition has no history entry and no event, on either backend. A trial run flagged that, and the
  workload now avoids such statements.

## After the round's last changes

Since `c7df853f` the round added rollouts on MySQL, two-replica reads during elections, faster elections, omitted heartbeats, overlapping
deltas and another order of stream delivery. The recorder got five more parts for them and for the missed read.

| Part | Load and faults | The record must show |
|---|---|---|
| Saturation | One shard, whose primary shares one core with a busy process; that core is at most 6% idle. 48 keys with one writer each, 6 writers of 100 rows, and 192 readers that go from a replica to the primary. Pauses, kills and promotions. | A primary read is no older than any earlier write or read, also one on a replica. Only written values, and no error but 9004. |
| Saturation, mixed | The same with one router and two servers, later one, of 0.3.0 | The same |
| Elections | The stand-in's load, with a fault every 3 to 6 s: pauses of the primary from 0.1 s, some with a pause of a replica; kills and promotions | The stand-in's rules |
| 256 shards | Three packed processes, so heartbeats are omitted. Rollouts of 12 statements beside DDL on single shards. Processes and routers are paused for up to 13 s, or killed. | Promise 4; one catalog hash for each catalog; each DDL and write once; a restarted consumer's order on each shard |
| Rollouts on MySQL | Three loops start, pause, cancel and revert rollouts; most statements could apply twice. Failovers, a restarted primary, and killed or paused leaders and routers, timed to hit a running statement. Stopped appliers and metadata locks. | All three binary logs have exactly the statements reported as `saved`, in order. Two servers have each when `show` says so (one during a failover). `SHOW CREATE TABLE` agrees with `done` and `paused`, and is restored by a revert. Without `--allow-breaking`, no written value is dropped. |

**The saturation part finds the missed fault:** 870 stale reads in 436,743 requests on `2415c873`, the parent of `c7df853f`, and none in 5.1 million on the three commits below.
What it needed was a preempted primary beside replicas that are not, and entries that are slow to apply.

Each of 66 corruptions, planted in the last pass's records, was reported by its rule. One was missed at first, because that rule reread the file instead of the changed record.

| | `1870f422` | `bff1ea11` | `61d7a217`, the last pass |
|---|---|---|---|
| Runs, of 1 to 5 minutes | 8 | 11 | 10 |
| Requests; those of the saturation parts | 3,048,333; 2,551,784 | 2,395,773; 1,735,928 | 1,198,393; 805,633 |
| Faults, with the upgrades' restarts | 118 | 150 | 93 |
| Schema changes, counted on each shard | 35,522 | 37,394 | 32,941 |
| Consumer runs; their events | 215; 1,519,235 | 336; 2,280,168 | 288; 1,235,254 |
| Rollouts on MySQL; reverts; their statements in the binary logs | 30; 21; 102 | 108; 76; 352 | 14; 10; 46 |
| Faults during such a statement; statements that a failover lost | 4; 1 | 12; 2 | 2; 1 |
| The stalest connected view of 256 shards | 0.7 s | 0.1 s | 0.6 s |
| Wrong answers, wrong events, lost or repeated writes or statements | 0 | 0 | 0 |
| Unexpected errors | 0 | 0 | 11 |

- **The 11 errors** are the lock timeouts described above. Each waited 5 s for a row of an open transaction on the throttled router.
- **The last pass is the thinnest.** It had ten cores, of which the host stole 40 to 55% in one sample, so restarts were slow and fewer faults fit.
  The stand-in part had 6 faults, with TLS only, and the 256 shards had 2. Paused routers and majorities there, and MySQL's switchovers and stopped appliers, ran only on the earlier commits.
- **Two more runs on `1870f422` ended without a complete record,** and are not counted. In one, `status --json` gave `"open_rollouts":null` at a load average over 100 although
  shard 0 had a primary, which the recorder did not expect. In the other, MySQL's `STOP REPLICA` outlasted the recorder's timeout of 60 s, so the new primary had no replica and the shard rightly waited.

`bench faults --duration 4m` on `61d7a217`, with seed 3767053 and the same cores, had 43 faults, 245,622 checked answers and no violation. 1,677 requests failed, against 126 and 286 above.
This run cut a router off from a shard twice for longer than `query_timeout`, which is the likely cause; the failures were not examined.

## Not checked

Prepared statements and other drivers; the stream library, `ChangePassed` and Kafka; several machines; power loss; `--transaction-mode multi`; `rollout cancel` on the stand-in;
pruning under load; deletes and key updates; types other than integers and text; MySQL's XA and large transactions. On MySQL, rollouts of several statements, and a former primary
that keeps running a statement. Only `bench faults` covered partitions and damaged files. The record does not show whether a delta overlapped a view, or which reads two replicas answered.
The clients are closed-loop, and promise 5's latency rule covers only the time between faults.
