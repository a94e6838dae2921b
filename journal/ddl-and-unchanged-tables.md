# Unchanged tables during DDL

## Problem

Queries on other tables of a shard should keep their p99 within 1.2 times that of runs without DDL, during a
million-row type change or a 5,000-table migration. One event loop serves both.

## Method

`benchmarks/unchanged-tables.sh`: one shard, 2,000 requests/s open loop on 5,000 unchanged tables, 10 s a run, with
one kind of DDL repeating throughout. The machine was shared, at a load average of 40 to 60 on 32 cores, and the runs
without DDL differ by a factor of 1.9 among themselves. No request failed and no answer was wrong in any run.

## Slices alone

Slices of 50 µs with no pause between them, and 4 changes in the log at a time. One round; read p99 in ms:

| No DDL | Type change | Migration | Index build |
|---|---|---|---|
| 4.8, 5.3, 4.4 | 4.9 | 16.5 | 14.2 |

The slices were not the problem; young collections were. In 33 s of migration the primary paused 190 times for 0.92 s
in all, and the router that drove the rollout 56 times for 0.90 s, up to 77 ms at once. A validation's garbage dies
young and costs little. New table versions and index entries survive, and have to be copied.

## Pacing

While a server has queries, maintenance now gets a slice of 100 µs each millisecond, and a batch starts a change every
2 ms; an idle server runs at full speed, and so does a build that a statement waits for. The tree also stopped copying
nodes (`row-store.md`). The two were not measured apart end to end. Read / write p99 in ms:

| Round | No DDL | Type change | Migration | Index build |
|---|---|---|---|---|
| 1 | 2.8 / 6.1 | 4.5 / 8.6 | 5.8 / 7.2 | 6.0 / 11.1 |
| 2 | 4.2 / 7.4 | 3.9 / 7.0 | 7.0 / 8.8 | 9.2 / 14.4 |
| 3 | 5.3 / 8.8 | 5.2 / 11.1 | 9.2 / 13.4 | 8.3 / 47.6 |
| Ratio of medians | | 1.07 / 1.17 | 1.67 / 1.19 | 1.97 / 1.95 |

The type change meets the target in the median. Reads during a migration miss it; these runs still include the
driving router's collections (up to 32 ms), which with 40 routers would reach a fortieth of the queries. Index builds
miss it too, and the 47.6 ms in round 3 is unexplained. What would move both is fewer survivors per collection: index
entries packed into their leaves instead of one array each, or a concurrent collector, which costs memory.

The price of pacing: under load, a 5,000-table migration takes at least 10 s a shard, and a scan or build about ten
times its CPU time.
