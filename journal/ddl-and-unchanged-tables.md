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

## Causes, by measurement

On a shared machine p99 cannot resolve 20%, so each change was judged by pause time from the collector's log and by
each thread's CPU time. Single runs of 10 s on four cores; the primary pauses about 10 ms without DDL.

| Change | Measured on the primary | Before | After |
|---|---|---|---|
| Packed keys (alone in `row-store.md`; here with C2 too) | Pauses in an index build | 156 ms | 81 ms |
| C2 and packed keys, with pacing by time | Pauses in a type change | 51 ms | 177 ms |
| Pacing by allocation, 16 MB/s, and less allocation a row | Pauses in a type change | 177 ms | 33 to 37 ms |
| The same | Pauses in an index build | 81 ms | 33 to 85 ms |
| Finding a definition by fingerprint before building it | Decoding 15 columns, first 5,000 times, alone | 66 to 90 µs | 40 to 46 µs |
| That, C2, and 4 changes every 20 ms instead of 1 every 2 ms | Event loop time that a migration adds | 250 ms/s | 30 ms/s |

- **Pacing by time was the wrong measure.** Faster code allocates more in its 100 µs, so C2 tripled the collections.
  The pause after a slice is now proportional to the heap's growth during it.
- **Sorting on another thread** was considered and not built. Collections stop every thread, and packed leaves
  remove the objects and dirty cards that sorting would.
- **A migration's pauses did not fall:** 30 to 45 ms on each server, for the history that the changes leave. Most of
  that time goes to scanning and copying small objects.
- **Compilation.** In a process's first migration, a scheduler trace showed event loops waiting 230 ms in 8 s behind
  compiler threads, against 2 ms without DDL. A 300 µs scheduler slice for the loops (`sched_setattr`) halved the wait
  per second of compilation in one noisy pair. It needs a native call, and was not adopted.
- **Not addressed:** a checkpoint of a million converted rows causes about 90 young collections in 2 s, and a full
  collection takes 230 to 300 ms. Single young pauses of 10 to 18 ms appear while the old generation grows; the
  untested guess is first-touch page faults in the virtual machine.

## Results on an idle machine

Four clusters side by side on 8 cores each, sharing a disk, after 35 s of warm-up, with the generator on C1. Each entry
is read p99 with DDL over that of the run before it. No request failed and no answer was wrong.

| DDL | Pacing | Run length | Six pairs | Median | Median for writes |
|---|---|---|---|---|---|
| None | | 15 s | 1.71, 0.88, 0.92, 1.37, 0.83, 0.57 | 0.90 | 1.15 |
| Type change | 16 MB/s | 10 s | 1.20, 1.33, 0.89, 1.08, 1.66, 1.51 | 1.27 | 1.23 |
| Type change | **5 MB/s** | 15 s | 1.06, 1.08, 1.08, 1.38, 0.73, 0.63 | 1.07 | 1.13 |
| Index build | 16 MB/s | 10 s | 1.49, 1.10, 2.00, 0.90, 1.24, 1.66 | 1.37 | 1.36 |
| Index build | **5 MB/s**, rows not copied | 15 s | 1.21, 1.30, 1.69, 1.69, 0.91, 0.65 | 1.26 | 1.19 |
| Migration | **200 changes/s** | 10 s | 1.67, 1.64, 1.33, 0.89, 1.73, 2.18 | 1.66 | 1.38 |
| Migration | 50 changes/s (abdff10) | 15 s | 1.44, 1.65, 1.13, 2.18, 0.89, 1.57 | 1.50 | 1.32 |
| Migration | 200 changes/s, `MaxTenuringThreshold=0` | 10 s | 1.56, 1.55, 1.63, 1.26, 1.49; one control stalled | 1.55 | 1.45 |

The defaults are in bold. The first row shows that the noise exceeds the 20% in question, so the type change is only
probably within the target, and the index build probably outside it. The migration misses it. Its ratio rose from 1.35
because the control fell from about 2.1 to 1.3 ms, while its own p99 fell only from 2.6 to 2.2 ms. A quarter of the rate
gained nothing beyond the noise and took 124 s, so it was reverted. These runs cover only a migration's first 15 to 20 s,
when the compilers are busiest, and the benchmark drops an index before the replicas have built it.

| Duration on a shard that has queries | 0.1.0 | Now |
|---|---|---|
| Migration of 5,000 tables | At least 20 s by its pacing; not timed | 29 s |
| `MODIFY` on two shards of a million rows each, which scans twice | Failed after 45 s | 84 s |
| `ADD INDEX` there, which builds twice | Failed after 45 s | 142 s; 7 s without queries |

The failures were a bug: each retry of a validation that outlasted its timeout queued another scan. A retry now joins
the batch in progress.

## Pacing by collections

Pacing by allocation charged garbage, which costs a collection little, like survivors. Now a scan and an index build
reuse their key arrays, a dry run measures a non-unique index instead of building it, and maintenance waits 200 times
as long as a collection that it caused. These were not measured apart, and the earlier build was not run beside them.

One shard, 2,000 requests/s, runs of 13 or 14 s, several clusters side by side on 5 to 8 cores each. Each ratio is p99
over that of the preceding run without DDL, where reads had 1.0 to 2.4 ms. No request failed and no answer was wrong.

| Work on a million rows | Duration | Reads | Writes |
|---|---|---|---|
| Index, started 1 s into the measurement | 15, 9 s | 1.94, 1.43 | 2.06, 1.28 |
| Index, repeating with drops and the replicas' builds | 15, 9, 15, 17 s | 1.34, 1.57, 3.44, 0.99 | 1.32, 1.13, 8.19, 0.88 |
| Index, with a young generation of 2 MB for shorter pauses | 16, 15 s | 2.13, 1.02 | 2.29, 1.15 |
| Type change | 8 s | 1.46, 1.29, 0.91 | 1.95, 0.93, 1.01 |
| Migration of 5,000 tables; pacing unchanged | Not timed | 0.95, 1.11 | 0.89, 1.52 |
| A reader that repeatedly starts and reads the whole log; pacing unchanged | | 3.94, 4.09, 3.94 | 2.48, 3.71, 3.60 |

- **The index is about as fast as intended, and misses 1.2x.** Its entries survive about eight young collections of 3 to
  6 ms on each server. Without DDL p99.9 is already three times p99, so delaying another 0.5% of the requests moves p99 far.
  The 3.44 probably contains one of the full collections of 117 to 137 ms that the logs show between builds.
- A smaller young generation showed no gain and was not adopted. Index leaves outside the heap would remove the copying.
- **The reader's cause was not found.** Its own JVM starts and compiles on the cluster's cores in this benchmark, and the
  server's log reads are paced by time, not by the collections that they cause.
- `ddl_speed` stays: it still trades other tables' p99 for speed.
