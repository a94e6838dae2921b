# The capacity of one machine

The target was 200,000 queries/s on 256 shards and 32 cores, with a read p99 of 10 ms and a write p99 of 20 ms in a rollout, at 85 µs a query. **It is not met.**

## Against 0.4.1

`ROUTERS=5 TABLES=300 ROWS=10000 benchmarks/capacity.sh` at 3a266ff1, alternating with 7421ed51 on 32 idle cores, with syncs to the disk, the audit and 2 consumers. The target has
5,000 tables, which did not fit the time. Every run restarted its cluster, and warmed it for only 20 s. No request failed, and no answer was wrong, in any run that reported.

| Run | Build | Queries/s, seconds | Read p50/p99, ms | Write p99 | Generator's send delay, p99 | Servers + routers + generator, µs |
|---|---|---|---|---|---|---|
| 1 | 0.4.1 | 30,000, 10 | 0.59/12.7 | 16.8 | 6.5 | 264 + 173 + 45 |
| 1 | New | 30,000, 10 | 0.48/3.6 | 6.8 | 0.7 | 201 + 168 + 46 |
| 1 | New | 160,000, 60 | 2.7/21.6 | 30.3 | 14.5 | 54 + 52 + 33 |
| 2 | 0.4.1 | 30,000, 10 | 0.56/19.8 | 22.1 | 15.6 | 253 + 170 + 47 |
| 2 | New | 30,000, 10 | 0.50/2.9 | 6.1 | 0.4 | 196 + 162 + 47 |
| 2 | New | 140,000, 60 | 2.4/11.7 | 17.3 | 4.8 | 61 + 57 + 36 |
| 3 | 0.4.1 | 30,000, 10 | 0.60/102 | 104 | 99 | 253 + 153 + 50 |
| 3 | New | 30,000 and 120,000 | No result | | | |

The last run reached a timeout of 180 s, where the first two had taken 164 and 168. Its output was lost, so the cause is unknown.

The runs at 30,000 still include compilation. 0.4.1's p99 there is mostly its generator's delay, and is 2.3 to 6.1 ms when warm. So they show that latency at a low load has not risen, and no more.

No run on the disk met the limits above 30,000; 140,000 missed the read p99 by 1.7 ms. With the logs on tmpfs, 200 tables, no audit and fixed poll intervals, 140,000 had a read p99 of 5.5 and 6.1 ms
for 26 s (`polling-under-load.md`). 0.4.1 was not run above 30,000 here; it had reached about 50,000, at 325 µs a query and with 5,000 tables.

## With 5,000 tables

All runs below had 256 shards of 5,000 tables and 10,000 rows, 2 consumers, the audit and a rollout, on 32 idle virtual cores. Each restarted its cluster. No answer was wrong.

**The generator was the first limit.** A thread costs 30 to 40 µs a request there, and had been given 25,000 a second. At 100,000 queries/s and five routers, in alternating runs of 15 s:

| Generator threads | Read p99, ms | Send delay p99 | Write p99 |
|---|---|---|---|
| 4 | 406, 257, 270 | 401, 254, 268 | 408, 257, 274 |
| 6 | 57, 25, 9.7 | 51, 13, 2.8 | 60, 74, 70 |

The three runs with six threads had the default settings, `server_threads=4` and `router_heap=4GB`. They went on to higher rates, with a thread for every 18,000:

| Queries/s | Read p50 | Read p99 | Write p99 | Servers + routers + generator, µs | Busy cores |
|---|---|---|---|---|---|
| 100,000 | 2.3, 2.4, 1.9 | 57, 25, 9.7 | 60, 74, 70 | 82 to 88 + 77 to 82 + 40 | 19 to 20 |
| 140,000 | 2.4, 2.8, 2.5 | 21, 16, 27 | 28, 37, 49 | 58 to 62 + 54 to 60 + 37 | 20 to 21 |
| 180,000 | 3.7, 4.2, 3.6 | 40, 47, 21 | 55, 74, 83 | 47 to 50 + 46 to 52 + 34 | 23 |

Server loops used 7.2 to 8.1 cores at every rate, since a longer poll interval pays for the added queries. Three earlier runs of 60 s with four threads had a read p99 of 188 to 199 ms at 100,000, and with three, 68 to 133 ms at 60,000.

**The run queue is the second.** A probe, which was not kept, divided every loop iteration of over 5 ms into CPU time, time in the run queue (`schedstat`) and the rest. It costs some CPU itself.
These are single runs of 20 s with six routers, after the first four changes below, and after only 12 s at the rate.

| Queries/s, variant | Read p50; p99, ms | Failed | µs | Busy cores | Long iterations of servers; routers; generator: seconds of CPU / of run queue |
|---|---|---|---|---|---|
| 150,000 | 3.6; 56 | 0 | 60 + 62 + 30 | 22.5 | 6.5 / 6.7; 1.4 / 0.7; 2.2 / 6.0 |
| 200,000 | 6,291; 9,830 | 25,670 | 48 + 50 + 34 | 27.0 | 32 / 38; 3.4 / 4.1; 13 / 27 |
| 200,000, 4 server loops and 7 generator threads | 655; 3,260 | 0 | 49 + 56 + 30 | 27.2 | 33 / 16; 3.9 / 2.7; 14 / 16 |
| The same, polling every 1.2 ms | 2,048; 3,949 | 0 | 45 + 53 + 34 | 27.1 | 32 / 20; 5.7 / 4.0; 6.3 / 4.2 |
| The same at 0.7 ms, each loop pinned to a core | 9.7; 1,581 | 0 | 46 + 54 + 27 | 25.6 | 15 / 7.9; 1.7 / 1.9; 5.4 / 7.3 |
| 250,000 | 5,767; 9,241 | 13,130 | 37 + 41 + 28 | 27.1 | 24 / 28; 3.4 / 3.2; 14 / 35 |

From 200,000 on, a backlog formed in the warm-up and hardly drained, so the machine saturates at about that rate. Threads wait for a core while 5 to 9 cores are idle, and one stalled thread then hands a burst to the next.
Blocking was under a tenth of the long iterations, so collections and file writes are not the cause. Syncs of the shared log took at most 18 ms.

## Changes and experiments

| Change | Its own gain |
|---|---|
| A busy generator polls at intervals, and writes straight to its sockets. Its delay still counts as latency. | 36 to 37 µs at 140,000 before, and 30 at 150,000 after; not alternated |
| A large cluster's routers collect in half of their heap, not a quarter | A quarter of 4 GB took 54 and 46 µs, against 58 to 60 and 50 to 52, in the runs above. Half of 1 GB was not timed alone. It costs 256 MB a router. |
| Segments beside the shared log are not filled with zeros, and that log is four times as large | Not timed alone. The write p99 was up to 62 ms above the read p99 before, and 14 ms in the one run after without a backlog. |
| Definitions are searched in distinct catalogs, not in every shard; flatter counters | Not timed; 4% of a router's profile and 3% of a server's |
| A read identifies its table only for a merge | 76.5 to 74.6 µs a read |
| **Reads in stages** (76d40146, removed): a poll's reads go together through the table's lookup, the shard's state and each level of the tree, so that their cache misses overlap | **None:** 74.6 to 77.7 µs a read |
| Packed loops ask for short time slices, like routers | Not timed |

The two figures in µs a read are means of 11 intervals of 21 s, in which three server processes changed their mode every half second. That was at 24,000 queries/s with one loop a process, at a load average near 100.
Staging was slower in 8 of the 11. An earlier run had 13 reads a batch; it gave each process one mode, and they differed by 20% for other reasons.

**Wrong guesses:** that idle cores mean room for more load; that the generator's stalls were collections or compilation; and that overlapping cache misses must pay. The staged lookups are 11% of a server's profile, and doing them twice cost more than it saved.

## The write p99

At cebbd8cb, alternating with 0.4.1 on 32 dedicated cores of an AMD EPYC, with 5,000 tables and five routers. Each cell is the read p99 and the write p99, in ms. No request failed.

| Build, queries/s, seconds | Run 1 | Run 2 | Run 3 | Servers + routers, µs |
|---|---|---|---|---|
| 0.4.1, 30,000, 15 | 20; 22 | 12; 20 | 12; 20 | 273 to 287 + 164 to 170 |
| 0.4.1, 50,000, 60 | 11; 81 | 35; 358 | 12; 89 | 220 to 238 + 110 to 115 |
| cebbd8cb, 30,000, 15 | 11; 18 | 2.5; 5.5 | 2.9; 6.3 | 175 to 196 + 150 to 167 |
| cebbd8cb, 110,000, 60 | 175; 216 | 23; 103 | 5.3; 31 | 64 to 78 + 61 to 65 |
| cebbd8cb, 140,000, 20 | 204; 215 | 9.6; 60 | 5.7; 14 | 57 to 64 + 52 to 55 |

The host took 2.7 to 7 cores in the first run of cebbd8cb, and 1.6 in the second of 0.4.1. A file of the write-ahead log fills about once in 45 s, so the first guess was the disk.

**That guess was wrong.** A probe, which was not kept, timed every sync, append and commit, and divided each loop iteration of over 5 ms into CPU time, run queue and blocking. In six runs of 45 s at 140,000, an entry waited
0.5 to 1.3 ms for its sync, 3.1 to 7.2 at the p99 and 29 at most, while the writes' p99 was 30 to 174. The slow seconds had four other causes:

| Cause | Evidence | Remedy |
|---|---|---|
| **Unoptimized code** | The [optimizer's gate](cold-start.md#large-processes) closed at 16 schema changes a second, which a packed process sees throughout a rollout, and on a busy machine. Half a minute after a restart on seven busy cores, 56% of a server's Java samples and 45% of a router's were C1 code. | No gate in large processes: 6% and 4% |
| All segments synced at once | 340 to 634 syncs in a second, each on a thread of its own, and 2.9 s of run queue for the loops. It was the worst second in two of three runs. | The syncs are spread over half a file: about 55 a second |
| The first rollout after a start | 830 to 940 deoptimizations, and then nine JVMs compile at once: without the gate, 2 or 3 s have a p99 of 200 to 700 ms. A second rollout has 70 to 150, and 37 to 95 ms. | Large routers compile without traps |
| **One loop at half speed** | For 0.2 to 0.6 s, one of 15 loops is always on its core and needs 24 to 41 µs a message, where the others mostly need 12 to 21. Mostly no collection or deoptimization is near. Reads hedge around it, so such a second has a read p99 of 9 to 14 ms and a write p99 of 100 to 170. | See below |

All interrupts of this disk go to one core, and this kernel charges their time to the interrupted thread. On another machine, 11,000 syncs a second took 12% of that core from a spinning thread, and nothing from its neighbour.
So a busy process now commits once in two poll intervals, where it had committed 2,500 times a second.

Each option by itself, at 140,000 and then 170,000 queries/s for 24 s each. These are single runs with the probe, each after a restart, so the first figure includes the first rollout.

| Option | Read p99, ms | Write p99 | Servers + routers, µs | Deoptimizations |
|---|---|---|---|---|
| The gate, as before | 72; 19 | 121; 62 | 67 + 60; 54 + 49 | 826; 149 |
| **No gate** | 203; 15 | 221; 23 | 64 + 61; 53 + 50 | 936; 67 |
| No gate, and no traps in servers and routers | 58; 17 | 67; 49 | 66 + 60; 55 + 50 | 205; 21 |
| At 170,000 and 200,000: the same, with a server's compilers at nice 7 | 209; 60 | 219; 125 | 56 + 54; 48 + 46 | 200; 17 |
| At 170,000 and 200,000: no gate, and four loops a process instead of five | 541; 17 | 565; 61 | 51 + 54; 44 + 45 | 875; 79 |

Without the gate, the servers' long iterations fell from 15.4 and 5.8 s of CPU time to 3.4 and 3.0. The first rollout's peak rose, since more code was optimized and so discarded. Code without traps cost the routers nothing and the servers 3%,
and the servers' loops have no room for that, so only routers use it. Spreading the segment syncs, in three alternating runs with the gate, changed the write p99 from 164, 49 and 174 ms to 100, 105 and 30; the ranges overlap.
Reads that bypassed a stalled primary were at most 0.04% of all reads, and hedges 5 to 11%.

**Other collectors,** once each on seven shared cores, with compressed references and huge pages. G1's loops used 1.1 cores against ZGC's 1.3, but it paused for 7 to 23 ms under load and for up to 773 ms in a replay.
Generational Shenandoah took 17 GB instead of 6, and its run was disturbed. ZGC stays. The guess that its barriers slow a process after each collection was wrong: they are 1% of the profile, and the long iterations do not follow them.

## The release, with 1,000 tables

`ROUTERS=5 TABLES=1000 ROWS=10000 WARM_UP_SECONDS=9 START_DELAY_SECONDS=5 RATES='30000:10 140000:60' benchmarks/capacity.sh` at 0e355bf8, alternating with 7421ed51 on the same 32 dedicated cores, with default settings. No request failed, and no answer was wrong.

| Build, queries/s, seconds | Read p50, ms | Read p99 | Write p99 | Servers + routers, µs a query |
|---|---|---|---|---|
| 0.5.0, 140,000, 60 | 2.0, 1.9, 1.8 | **4.4, 3.9, 3.8** | **8.3, 7.7, 7.7** | 113, 112, 111 |
| 0.5.0, 30,000, 10 | 0.50, 0.48, 0.48 | 20, 4.1, 5.9 | 27, 6.8, 10 | 369, 333, 331 |
| 0.4.1, 30,000, 10 | 0.70, 0.58, 0.52 | 11, 5.6, 2.4 | 17, 8.4, 5.6 | 533, 427, 395 |

So 140,000 meets both limits in every run, with 18 busy cores. **The target's 5,000 tables and higher rates were not run on this build,** and the smaller data may explain part of the gain. The step at 30,000 has the first rollout after the start:
its first one or two seconds have a read p99 of 13 to 39 ms, and the others 1 to 2. That makes its p99 worse than 0.4.1's in two of three runs.

The gain of paced commits by themselves is not resolved. The commit threads used 0.5 cores here, against 0.6 to 0.7 before; in three pairs of runs on seven shared cores, their rate differed by less than the noise. A sampler saw no saturated loop
in these runs, and a loop on the disk's core only 11 times, as busy as the others. So the interrupts remain a guess.

## At a low load, and against 0.1.0

16 shards, 100 tables, 5,000 rows a shard and two routers on seven cores of a shared machine, at 3,000 queries/s without a rollout. Each build has its own generator. The variants ran in turn three times, 10 s a workload, 20 s after a restart.
A cell has the write p50 in ms, and the servers' µs a query. The load average was 24 to 122, and other work disturbed the third round of the last four rows. No request failed, and no answer was wrong.

| Variant | `steady` | `billing` (60% writes) | `hot_rows` | Servers' MB |
|---|---|---|---|---|
| 096ff900 | 0.84, 0.98, 0.89; 255, 378, 274 | 0.81, 0.85, 0.84; 411, 445, 468 | 0.76, 0.72, 0.70; 159, 157, 170 | 1,550 to 1,590 |
| No shared log (linked directories) | 0.96, 0.96, 0.82; 338, 332, 283 | 0.89, 0.89, 0.75; 447, 540, 397 | 0.69, 0.72, 0.72; 166, 222, 167 | 1,580 to 1,620 |
| `datagrams: never` | 0.88, 0.78, 2.5; 300, 238, 270 | 0.78, 0.68, 4.6; 420, 350, 441 | 0.72, 0.70, 3.3; 191, 175, 261 | 1,510 to 1,580 |
| `router_poll_batching: never` | 0.91, 0.72, 2.4; 278, 224, 307 | 0.98, 0.76, 2.5; 503, 405, 497 | 0.88, 0.70, 1.9; 181, 156, 228 | 1,490 to 1,560 |
| 0.4.1, packed | 1.1, 0.81, 2.6; 241, 189, 294 | 1.0, 0.86, 4.9; 455, 409, 539 | 0.94, 0.75, 3.1; 184, 159, 284 | 1,440 to 1,560 |
| 0.1.0 (dfb1256), 48 processes | 2.6, 1.0, 1.9; 446, 323, 376 | 1.8, 0.97, 2.1; 839, 601, 690 | 1.2, 0.99, 2.0; 404, 327, 337 | 2,510 to 2,530 |

At this load none of the three changes has a gain or a cost that exceeds the noise. Against 0.1.0, servers need half the CPU time in `hot_rows`, which ran last and so was warmest, and 38% less memory. The routers are no cheaper: 109 to 119 µs there, against 91 to 116.

## Where the time goes

170,000 queries/s in a rollout, in the run without the gate above, before commits were paced. The limit counts system calls, lookups, syncs and an assumed 2 µs for parsing and planning, each timed alone; its lower end has six messages a packet and 16 entries a sync.

| | Measured | Limit |
|---|---|---|
| CPU time of a query | 103 µs: servers 53, routers 50. The generator adds 30. | 10 to 22 µs |
| A read, typical; slowest 1% | 3.5; 15 ms | 0.5 ms at a low load. The rest of the median is mostly poll intervals. |
| A write, typical; slowest 1% | 6.1; 23 ms | |
| Of that, from logging to applying on the primary | 2.6; 10 ms | |
| Of that, one server's wait for its sync | 0.6; 4.1 ms | 0.3 ms, one sync |
| Busy cores | 22.2 of 32: server loops 8.2, router loops 7.7, generator 4.9, commits 0.6 | |
| Iterations of over 5 ms: seconds of CPU time, run queue and blocking, in 24 s | Servers 3.0, 2.3, 0.3; routers 1.8, 0.4, 0.1; generator 1.9, 4.6, 0.3 | |

The slowest requests met a loop that was slow or waited for a core, not the disk. Shares of the loops, from a profile of 64 shards at 22,000 queries/s on seven shared cores:

| | Server | Router |
|---|---|---|
| Sending and receiving between nodes | 15% | 14% |
| The client's socket | | 17% |
| Polling and sleeping | 6% | 13% |
| Reads; in a router, parsing, routing and encoding | 31% | 48% |
| Writes, replication and applying, on three servers | 35% | |
| Streams, and the rest | 13% | 8% |

## What stands in the way

- **The profile is flat.** Apart from system calls, no method of ours has over about 4%, and the largest are cache misses in the lookups of a table and a row. Fewer packets and a cheaper client socket were not attempted again.
- **The machine keeps up with 200,000** at 89 µs, with four loops a process, but its read p99 is then 17 ms and its write p99 61. The busiest router loop uses 83% of a core there, and the busiest server loop 74%.
- **A loop that is 60% busy cannot lose half of its speed,** and one does every few seconds. That was with 5,000 tables, and its cause is unknown; the disk's interrupts are a guess. Six loops a process, and keeping loops off that core, were not tried.
- **Threads wait for a core while ten are idle,** the generator's most of all, and its delay counts as latency.
- **The first rollout after a start** discards optimized code in every process at once.
