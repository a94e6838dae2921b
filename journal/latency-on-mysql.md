# Where a statement's time goes on MySQL

## Problem

At 6,000 requests a second on 16 shards of 5,000 tables, [reads took](cold-tables-on-mysql.md) 1.2 ms at the median and 4.5 at p99, against 0.5 and 1.7 direct.
Four router loops were full at 12,000.

## What a pin costs

mysqld's CPU for one command on one busy connection, on a loaded machine. `DO 0` took 27 µs.

| Command | µs |
|---|---|
| Preparing a sentinel, which then holds **34 KB**; `SHOW CREATE TABLE` | 90; 176 |
| Executing a sentinel, of one table; of a random one | 37; 54 |
| The triggers and the referring keys of one table, as text; of 16 tables | 625 + 460; 747 + 553 |

A miss is a matter of time, not of eviction. Under Zipf's law, a pool that has seen N statements on 5,000 tables misses about E1(N / 45,000) / 9.1 of the next:
16% after 7,000, which takes the primary's pool of one of four router loops 100 s, and 38% of its writes. The counters show about a fifth. Once all are made, four
loops hold 1.3 million pins, or 44 GB of mysqld's memory. So the number of pools is the first lever, and when they pin the second.

## Options

32 dedicated virtual cores, 16 shards on tmpfs, two routers, a rollout. Each row is a new cluster, warmed for 54 s, with one run of 12 s for each rate. None failed or was wrong.
Old is 00507ff3; new is f4571446, which adds background pins. CPU is in µs a request. "Withheld" is the CPU time that the host kept from the whole row.

| Executors; loops of routers + servers | Build | 6,000/s: read p50 / p99 | Write p50 / p99 | mysqld; servers; routers | Read p50 / p99 at 10,000; 15,000 | Withheld, s |
|---|---|---|---|---|---|---|
| Direct | | 0.55 / 1.64 | 1.38 / 2.96 | 826; 275; 45 | 0.50 / 1.75; 0.52 / 1.65 | 2 |
| Routers; 4 + 3 | Old | 1.20 / 4.77 | 4.54 / 9.86 | 1,419; 356; 403 | 105 / 1,090 | 561 |
| Routers; 4 + 3 | New | 0.99 / 3.78 | 3.52 / 7.78 | 1,209; 318; 399 | 2.35 / 41 | 53 |
| Routers; 8 + 3 | New | 1.14 / 4.48 | 4.42 / 9.28 | 1,415; 330; 510 | 2.27 / 132; 18.8 / 135 | 119 |
| **Servers; 8 + 9** | Old | 1.00 / 3.10 | 3.33 / 6.85 | 1,060; 569; 218 | 1.66 / 29 | 28 |
| Servers; 8 + 9 | New | 2.85 / 18.6 | 7.23 / 28.0 | 1,347; 724; 337 | 672 / 889; 2.93 / 22 | 1,136 |

The runs at 10,000 came first, and include compiling. The host spoiled the last row and part of the second, so this table does not show what background pins gain
in servers, and their gain in routers is uncertain. It does show that they take memory: the machine used 89 GB against 71 with executors in routers, and 78 against 64 in servers.

| Change | Reason |
|---|---|
| **Executors in servers above 24 MySQL servers,** with three loops a process and up to four a router | One pool for each MySQL server, whatever the number of loops. The earlier trial had only four router loops and three in servers, and lost to their queues. |
| **Background pins** (`PinWarmer`) | A table is cold once in a process. Sixteen pins share a packet, a wake-up and one query for triggers, which is 80 µs a table instead of 700. |
| A pause of twice a batch's duration | Nine loops without it competed with the compilers at start. Not timed apart. |
| Routers of such a fleet optimize on a busy machine too, and unpacked servers that execute use the JVM's thresholds | A router's profile showed calls that C2 inlines. Those servers still had the options of a process that "answers no queries". Not timed apart. |
| A pin without a version is replaced in its statement's round trip | A background pin would otherwise cost a merged read one round trip more than none. Counted, not timed. |

## Rejected

| Idea | Why |
|---|---|
| More loops in routers that execute | Measured above: each further loop has colder pools. |
| Smaller pins through `query_alloc_block_size` | 34.4 KB against 34.3. |
| One sentinel for several rare tables | A lock on one would block the others, against promise 5. |
| The binary log's position in the place of a pin | It misses DDL under `sql_log_bin = 0`. |
| A prepared `UPDATE` as its own sentinel | It saves one of three round trips for 4% of the requests, and none for text or `INSERT`. Not built. |
| A cache of merge plans | Merged reads are 0.5% of the requests, and mostly the first on their table. Not built. |
| Fewer polls by the servers that follow the log | No request waits for them. Not built; their cost is below. |

## Old and new

The same machine and layout with default settings, alternating: 00507ff3 and 61a05e15, each on a new cluster that was warmed for 80 s without a rollout. Every run has 60 s
and a rollout, and none had a failed request or a wrong answer. The host withheld CPU time in the three marked runs (27, 254 and 33 s).

| Requests/s | Path | Read p50 / p99 / p99.9, ms | Write p50 / p99 | mysqld; servers; routers, µs |
|---|---|---|---|---|
| 6,000 | Direct* | 0.67 / 2.16 / 5.3 | 1.71 / 4.13 | 922; 319; 62 |
| | Old* | 2.06 / 11.84 / 30.3 | 6.40 / 23.17 | 1,476; 301; 420 |
| | New* | 1.14 / 4.77 / 12.9 | 3.62 / 9.15 | 1,111; 621; 259 |
| | Direct | 0.51 / 1.44 / 3.4 | 1.34 / 2.75 | 784; 269; 52 |
| | Old | 1.09 / 4.19 / 13.2 | 3.92 / 9.15 | 1,217; 253; 374 |
| | New | 1.03 / 4.03 / 13.1 | 3.26 / 7.84 | 1,083; 600; 245 |
| | Direct | 0.52 / 1.50 / 3.4 | 1.35 / 2.82 | 779; 266; 55 |
| | Old | 1.00 / 3.23 / 7.2 | 3.62 / 6.91 | 1,150; 237; 359 |
| | New | 1.06 / 4.32 / 20.7 | 3.38 / 8.51 | 1,121; 606; 256 |
| 15,000 | New | 1.58 / 4.51 / 9.2 | 4.29 / 9.28 | 843; 368; 150 |
| | Direct | 0.49 / 1.42 / 3.4 | 1.34 / 2.70 | 604; 124; 24 |
| | New | 1.63 / 6.08 / 13.6 | 4.38 / 11.71 | 857; 373; 153 |

**The gain is capacity, not latency.** The new defaults sustain 15,000 a second. Old was not run there, since its four loops are full at 12,000.
At 6,000 the read p99 is no better, and in one pair worse, while our processes take 860 µs instead of 610. `query_executors: routers` keeps the old layout.

**Wrong guess:** that cold pins decide the p99. A quarter of the pools, and background pins, did not move it. The choice of servers rested on one run of 12 s with 3.10 ms,
which these did not repeat. That run was its cluster's second rollout and had no background pins; each run at 6,000 here was a first. Which of the two matters is not known,
so **background pins have no demonstrated gain.** Later runs on the new clusters, without a rollout, had 3.5 ms.

## Where the time goes

The new build at 6,000 a second. The limit is direct MySQL plus two HAProxy hops and the replicas' confirmations, whose costs come from the point selects below.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Typical read | 1.05 ms | 0.65 | 0.52 direct, and 0.13 for two hops |
| Slowest 1% of reads, from | 4.2 ms | 1.8 | 1.5 direct, and 0.3 for two hops |
| Typical write | 3.3 ms | 1.8 | 1.35 direct, the hops, and one poll of 0.3 |
| CPU a request | 1,960 µs, or 12 of 32 cores | 940 | 780 direct, 95 for the hops, 65 for confirmations and sentinels |

| Share | Measured |
|---|---|
| Computing | mysqld 56%, servers 31%, routers 13%. In a profile of four shards on a loaded machine, a server's executing loop was 57% of its process, the compilers 16%, and following MySQL 18%. |
| Sending | Sends were 18% of an executing router's loop, receives 5% and polls 9%. No Java method had 2%. |
| Disk | None: the data was on tmpfs. |
| Waiting | Not timed by itself. An executing loop was scheduled five times a request. A read waits for the later of two MySQL servers, and a write for three round trips and a replica's applier. |
| The slowest | Reads of four shards, with a median of 4 ms, are 0.5% of the requests, and so about a quarter of those above the p99. The others were not traced. |

The servers' cost without statements is for each write, not for each second: about 1.6 ms at 30 writes a second on a shard. Polls of the replicas' executed sets are
a third of it, and the rest is the comparison of their logs, the tailer and Raft. At 15,000 requests a second a poll serves several writes, and the cost falls from 270 µs a request to 124.

## Point selects

Six cores of a shared machine with a load average of 20 to 90: two shards, 64 tables, one router with its executor, 3,000 a second, three alternating runs of 12 s. CPU in µs.

| Path | Proxy, text | Proxy, prepared | mysqld, text | mysqld, prepared | Text p50, ms |
|---|---|---|---|---|---|
| Direct | | | 195, 168, 178 | 172, 149, 151 | 0.30, 0.26, 0.28 |
| Two HAProxy hops | 93, 91, 98 | 97, 94, 92 | 192, 177, 184 | 160, 155, 156 | 0.42, 0.39, 0.41 |
| ShardingSphere-Proxy | 490, 500, 499 | 363, 374, 359 | 189, 193, 193 | 158, 163, 156 | 0.80, 0.83, 0.83 |
| Router and servers | 131, 110, 117 | 117, 108, 113 | 279, 270, 277 | 217, 211, 222 | 0.41, 0.40, 0.41 |

## What stands in the way

- **Wake-ups on idle cores.** A point select on two shards adds 0.13 ms, as HAProxy does, and on 16 shards with 5,000 tables a read adds 0.5. The profile is flat, and a request
  costs our processes 40% less at 15,000 a second than at 6,000. That suggests cold caches, but the machines have no hardware counters to show it.
- **The confirmation.** A prepared read that is its own sentinel still costs mysqld 65 µs more than direct, all of it the replica's poll. Only a lease would avoid that, and MySQL has none.
- **A write's round trips,** which [the guard](mysql-guard.md) and [the lease](late-writes.md) require. `sync_relay_log = 1` does not close the gap: on two shards, writes took
  1.46 to 1.64 ms against 0.70 to 0.78 direct with it, and 1.67 to 1.94 against 0.80 to 0.95 without.
- **The machine.** 15,000 a second take 21 of its 32 cores, and direct connections [fell behind at 30,000](steady-load-on-mysql.md).
