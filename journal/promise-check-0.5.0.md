# Checking the promises of 0.5.0 from outside

## Problem

The project's checkers share their assumptions with the code that they check, and [the last check](promise-check-0.4.0.md) preceded routed queries on MySQL.
This one was written from the brief and the manual, in Python with PyMySQL and the `schemalog` command. The tester is a model that wrote none of the product, and
read its code only to trace two failures. The check shares no code with the project, and is not in the repository. **Its last pass ran on `9a759c7c`, the last change of product code.**

## Method

Closed-loop clients on two routers record each statement with its start, end and result, as text and prepared. Keys are exponentially distributed, and each write stores a unique token.
The final stream gives each shard's order of changes. It is first checked against the clients' writes, the final tables and, on MySQL, all servers' tables and the final primary's binary log.
Every answer must then be a state of that order, within its real-time bounds.

Loops swap column names and tables by rollouts, by DDL through routers and directly on MySQL. Others add, drop, widen and reorder columns, rename with `--keep-old-names`, cancel rollouts and copy a table online.
Three consumers get SIGKILL or SIGTERM every 6 to 25 s. Clusters have 2 to 6 shards, packed and not, with and without TLS, and with either kind of executor.

| Faults of | Kinds |
|---|---|
| Servers and routers | SIGKILL, also of a whole shard; SIGTERM; SIGSTOP for up to 13 s; old, empty and damaged disks; `cluster replace`; `replica promote`; delayed replicas |
| MySQL | Switchovers. Failovers after a kill, a pause, with lost transactions, with delayed replicas, with a former primary that stays writable, and during an online copy. Restarts, pauses, delays, and old and empty replicas. |

## Promises

| Promise | The record must show |
|---|---|
| 1: a saved change survives, and history does not fork | Each acknowledged DDL once on each shard; every position that a view, `status` or a rollout showed in the final history; equal histories on three servers; on MySQL, the binary log's GTIDs in order |
| 2: a query runs on its structure | Labels, order and values of a real state; each write in the columns that it named; no read, aggregate, join or transaction that mixes swapped columns or tables; on a replica, no definition older than the router's view |
| 3: decode at P, or refuse | Consumers continue the final stream without a gap, and repeat only after SIGKILL; snapshots and tables equal the mirror; resumes beside DDL, by time and with a filter are exact; status 3 below the prune floor |
| 4: views | Never backward, also across restarts; only saved positions; at most 10 s stale while connected |
| 5: reloads block nothing | The unchanged table never gets 9001, and outside faults no read of it takes 2 s |
| Writes | Acknowledged: once. Refused: never, also if the client then commits. Unknown: at most once, and not after a read that follows 9005. A transaction is atomic on its shard. |
| Reads | Linearizable on a primary; repeatable in a transaction; a large result is complete or ends with an error |
| Rollouts | Each finishes; after `cancel` no shard changes; both names work while a column has an alias |
| Backups | A restored backup has every earlier acknowledged write, and refuses a later checkpoint with status 4 |
| Separate probes on MySQL | No answer from a deposed primary, for 34 kinds of statement; no lost or missed row while keys or ranges move; `max_replica_lag`; one holder of a named lock; a metadata lock blocks no other table; exact mirrors of large and XA transactions; a fork stops only its shard |

Two things are tolerated on MySQL. A read that began before a promotion may show a change that the failover lost, as the manual says; for lost DDL the checker requires only that DDL on that table was under way.
And while a rollout adds or removes an alias, a statement may use the other name of the same column, since the alias's position does not order MySQL's transactions.

**The checker can fail.** It reported all 69 violations, of 35 kinds, that were planted in two records of `eac3de0b`, and 67 of 69 in the last pass's. One of the other two was no violation: that view was frozen for under 10 s after a change, and a longer freeze is reported.
The other, a removed row, was probably reported under another rule: of 461 such removals all were reported, 131 of them as stale reads.

## Results

| | Earlier passes, stand-ins | Earlier passes, MySQL | `9a759c7c`, stand-ins | `9a759c7c`, MySQL 8.4 |
|---|---|---|---|---|
| Runs, of 0.5 to 4 minutes | 7 | 15 | 2 | 3 |
| Requests | 775,893 | 815,034 | 146,468 | 99,490 |
| Writes acknowledged; unknown | 224,176; 118 | 214,991; 163 | 41,660; 0 | 27,454; 32 |
| Faults; pauses of under 2.5 s among them | 155; 115 | 415; 163 | 45; 34 | 59; 26 |
| MySQL failovers and switchovers; those in an online copy | | 93; 13 | | 12; 2 |
| Schema changes, counted on each shard | 2,850 | 3,015 | 681 | 308 |
| Consumer runs; their events | 196; 992,337 | 405; 5,440,047 | 47; 186,495 | 63; 726,198 |
| The stalest connected view | 0 s | 0.2 s | 0.9 s | 0 s |
| Wrong answers, lost or repeated writes, wrong events | 0 | See below | **0** | **0** |
| Reads of the unchanged table over 2 s, outside faults | 0 | 6 | 0 | **7** |

The earlier passes ran on `00507ff3`, `eac3de0b` and `72f5faa1`, with one run each on MySQL 8.0 and 9. All ran on six shared cores, usually saturated, so latencies say little.

All nine probes passed on `9a759c7c`. `bench faults` ran six times on earlier commits, where one run failed, and three times on that one:

| Backend, seed | Faults; those of zones | Answers checked | Failed requests | Violations |
|---|---|---|---|---|
| Stand-ins, 440501 | 18; 4 | 155,661 | 337 | 0 |
| MySQL, 440502 | 18; 2 | 124,773 | 9,325 | 0 |
| MySQL with durable relay logs, 440503 | 7; 6 | 143,222 | 12,186 | 0 |

## Failures

Of the product:

| Found on | Failure | Outcome |
|---|---|---|
| `00507ff3` | **Wrong columns.** In the mode `multi` on MySQL, 139 transactions committed while a name meant different columns or tables on their two shards. Stand-ins refused them. | Fixed in `eac3de0b` |
| `00507ff3` | **A missed row.** Under `lookup`, a read returned no row for a moved key once its lock on the entry was lost: once under load, and 6 of 6 times in a script. | Fixed in `eac3de0b` |
| `00507ff3` | **The wrong table.** A former primary rejoined with a lost table swap, applied the repeated one too, and served `@replica` reads. | Not seen from `eac3de0b` on. `status` named no problem for that server. |
| `eac3de0b` | `bench faults --mysql --seed 440202` failed: in a switchover, a transaction's second write got MySQL's 1290 instead of 9002. | Fixed in `5c46f55e` |
| `00507ff3` | After an election a rollout logged an `ArrayIndexOutOfBoundsException`, and finished. Commands printed stack traces as they closed. | `43189321` and `b07880d5` address them; no test of this check forces either |
| `72f5faa1` | A change of placement exits with 1 if a shard elects a leader meanwhile (twice). | It continued when it was repeated. |

Of the check itself, each traced before the check was changed:

- **Its failover lost 93 acknowledged writes.** It removed a replica's delay after stopping the receiver, which makes MySQL delete the relay logs. The checker reported the loss, and Schemalog did not. The manual now warns of this.
- It sent an unsupported `UPDATE` (1,893 errors 9006), restored a disk from before `cluster replace` (rightly refused), did not expect the state `rejected`, and left a stale socket lock of mysqld. Two runs were interrupted by mistake, and repeated.
- Three consumers exited with 143, on a SIGTERM before their first output. The checker now only notes that.

Not traced to a proven cause:

- **The last pass failed promise 5's latency rule in one run:** seven reads of the unchanged table took 2.0 to 4.2 s, on five packed MySQL shards with TLS and executors in servers, beside two other clusters.
  All ended within 9.6 s of the start of the load, and the first DDL committed at 14.8 s, so no reload caused them. All tables were slow. A control without DDL, beside one other cluster, had reads of up to 2.9 s in its first 4 s, and none over 0.2 s after 8 s.
  The same set-up had six such reads on `72f5faa1`, in its first 21 s; alone, its slowest took 0.99 s. A cold start on saturated cores is the inference. It was not profiled.
- On `72f5faa1`, also beside two other clusters, `bench faults --mysql` with zone faults **failed 116,720 of 217,575 requests**, with no violation. Only 5,379 errors reached its clients, and its p99 send delay was 3.9 s.
- In two runs of `bench faults --mysql`, writes resumed 20 s after one failover. In the one whose logs were kept, the harness took 19 s to promote.
- The failed requests in the table above were not examined. In the last run, a shard went up to 6.6 s without a write while a zone was isolated.

## Not checked

Power loss; several machines; more than six shards; overload; upgrades; Kafka and the stream library; other drivers; `--from now`, `--new-names` and reader fencing; reference tables, triggers and writes by primary key;
types other than integers and text; retiring a shard; the automatic pause; lags beyond a minute. Only `bench faults` covered partitions and zones, and the probes ran only on MySQL.
Promise 5's latency rule covers only the time between faults. The last pass did not repeat MySQL 8.0 and 9, pairs of servers, shared replica sets, an added shard, `cluster restart`, or the mode `multi` on stand-ins.
Its recorded stand-in runs drew no empty or damaged disk and no killed or paused router, and had no write with an unknown outcome.
