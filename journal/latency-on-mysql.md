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
