# Tracing the overload benchmark's misses

## Problem and method

The first runs (`server-admission.md`) missed 1.5 times the p99 beside a slow shard and scans, and 90% of the best rate for a router and scans. The best rate
varied by up to 80%, and the p99 without heavy load seemed higher than that of 0.3.0.

The loads, cores and durations of `benchmarks/overload.py` were run unchanged on ef571ac4 and 0.3.0: three alternations, three cases at once on a virtual machine
of 32 cores. A temporary wrapper also read each thread's `schedstat` and the cores' steal time.

## Stale reads on a saturated shard

With a shard's three servers on one core, `bench run` failed in all three alternations, and never against 0.3.0. The wrapper had cut off the message. Of three
more clusters, two reported `STALE_READ` (2 and 6 in about 3 million requests), and the third answered 143% of its best rate, 79,800 a second, within 207 ms.

The explanation comes from reading the code. Since 26aae5a0 an apply slice ends after 1 ms, so a preempted primary has often announced a commit index that it has not
applied. A replica applies it, and a read on `@replica` returns the new row. A later witnessed read on the primary, unlike one through the read index, did not wait
for the commit index, and returned the old row. Writes are acknowledged after they are applied, so this misses none of them. In 0.3.0 only 64 KB end a slice.

Since c7df853f such a read takes the read index while the primary has unapplied committed entries; `WitnessedReadTest` fails without that. Three clusters then ran three
rounds each without a violation. The price, not measured, is that these reads also wait while an entry does: for a large write, a rekeying or memory.

## Four times the best rate

| Case | Build | Best rate | Answered, % | Slowest attempt, ms |
|---|---|---|---|---|
| Router | 0.3.0 | 34,041, 39,296, 40,240 | 95, 95, 86 | 586, 268, 317 |
| | ef571ac4 | 41,301, 43,994, 42,341 | **87**, 94, 99 | 268, 203, 230 |
| Scans | 0.3.0 | 3.3, 3.7, 4.4 | 94, 54, 73 | 9,044 |
| | ef571ac4 | 3.3, 4.1, 4.6 | 97, 98, **89** | 1,122, 737, 713 |
| Shard | 0.3.0 | 124,279, 139,156, 143,008 | 110, 109, 125 | 232, 185, 122 |
| | c7df853f, nine rounds, not alternated | 91,467 to 127,724 | 100 to 144 | 126 to 245 |

- **The router** refused nothing, and its loop had 96 to 98% of the core in both phases, with compilers under 0.5%. So a query costs more with 3,000 connections than
  with 768: 26.8 against 23.6 µs in the miss. Which code that is was not profiled. Its best rate varied by 7%, with under 1% of steal; the earlier 80% did not recur.
- **Scans** keep the three primaries equally busy in both phases (2.6 to 2.8 cores). The miss is 41 answers against 46, where one answer is 2%. Collections
  took 189 against 143 ms a second, with 2,882 refusals. The best rate rose in step for both builds, by a third; the cause is unknown.
- **The shard's** best rate is about an eighth below that of 0.3.0 at the median, but on another machine and beside two more saturated shards. That was not traced.

## Beside 64 clients

Read p99 in ms, alone and beside them. No request of the light load failed. The host stole over a core during the runs in parentheses.

| Case | 0.3.0 | ef571ac4 | Read ratio | Write ratio |
|---|---|---|---|---|
| Hot row | (15.3 to 15.8), 1.30 to 3.10, 1.44 to 1.91 | 1.16 to 2.43, 2.26 to 2.61, 1.38 to 1.54 | **2.1**, 1.2, 1.1 | 1.5, 0.9, 1.2 |
| Scans | 2.58 to 2.01, 1.00 to 1.46, 1.06 to 1.70 | 1.66 to 3.73, 1.49 to 1.88, 1.22 to 1.82 | **2.2**, 1.3, 1.5 | **1.6**, 0.8, 1.1 |
| Slow shard | (14.7 to 21.3), 2.90 to 6.24, 1.22 to 4.64 | 2.69 to 5.28, 2.30 to 3.90, 1.08 to 4.22 | **2.0, 1.7, 3.9** | 1.0, 1.1, **1.8** |

- **The slow shard's miss is at least partly its bursts.** The 64 clients all run in the 5 ms of each 155 in which the shard runs, which is 3% of the time and so contains the p99.
  In a control, the clients were paused in that pattern and no shard was: p99 was 2.75, 2.93 and 2.88 ms, at about half the clients' rate. The median is unchanged,
  where 0.3.0's doubles. The router serves connections in arrival order, with no fairness between them. A shard with a constant delay was not measured.
- **Beside scans** the median rises from 0.38 to 0.5 ms or more, and the servers collect for 56 to 66 ms a second, which is over 1% of the time and so also in the p99.
  In the miss their compilers ran too, for 40 ms a second against 4 to 6. The hot row's miss was not traced.
- **Unoptimized code was a wrong guess** for the p99 alone. Both builds have the same median (0.37 to 0.41 ms against 0.36 to 0.44) and the same CPU time in the
  servers' own threads (226 to 281 ms a second against 222 to 283). The p99 was higher in three of the seven undisturbed pairs, and its ranges overlap: 1.1 to 2.7 against 1.0 to 2.9.
  An 8 s p99 varies that much, so one ratio can be off by a factor of two.

## A measurement that can decide

The conditions now alternate every 4 to 5 s within one warm run, and each condition's seconds are pooled. The 64 clients keep their statements and the slow shard its pattern; they now have two cores of their
own instead of one. With that, on unchanged code, all three cases clearly missed: reads 2.0x beside a hot row, 2.5x beside scans and 4.1x beside the slow shard.
One short round of target 4 gave 107% for the router, 115% for the shard and 106% for scans.

Each second's p99 was then set beside each thread's `schedstat`, the safepoint log and the cores' steal time. An undisturbed second has a p99 of 0.6 to 0.7 ms, so the target allows about 0.3 ms more.

| Cause | Evidence | Change |
|---|---|---|
| ZGC and the compilers on the router's core | Seconds with a cycle (35 to 55 ms of CPU) had a p99 of 3 to 6 ms, alone too, and the loop waited 25 to 45 ms for its core. They held about 1% of the requests, so any extra garbage moved the pooled p99. This was the hot row's whole miss. | Those threads get nice 7, and the query loops a time slice of 0.3 ms (`TimeSlice`). |
| A scan's slices | A query waits for one slice before it is read, and for another before the flush. | 25 µs instead of 100. |
| A scan's garbage | 1 GB a second: 126 pauses of 0.45 ms. | `YoungGenerationSizer`: 128 MB while much garbage dies young, and 8 MB otherwise. |
| The slow shard's released replies | 96 replies and their clients' next statements cost the router 15 ms in each cycle of 155. | `ReplyPacer` spreads them, before a multi-shard read is merged. |

Each row is one run of 18 to 24 s a condition, and adds to the row above it. The 97th percentile repeats far better than the 99th, which also contains the other causes.

| Case | Change | Reads' p50, p97, p99 alone | Beside the 64 | The 64, a second |
|---|---|---|---|---|
| Scans | None | 0.37, 0.55, 0.76 | 0.52, 1.10, 1.71 | 9.9 |
| | Slices of 25 µs | 0.38, 0.58, 0.92 | 0.42, 1.03, 2.30 | 10.2 |
| | A fixed young generation of 96 MB | 0.38, 0.57, 0.70 | 0.41, 0.64, 1.66 | 10.2 |
| Slow shard | None | 0.42, not recorded, 1.38 | 0.43, not recorded, 5.66 | 1,116 |
| | A reply every 250 µs | 0.39, 0.60, 1.05 | 0.38, 1.02, 2.54 | 1,212 |
| | Nice 7 (on a slower host) | 0.44, 0.72, 1.57 | 0.44, 1.45, 2.90 | 1,122 |
| | Short time slices, also in servers | 0.44, 0.67, 0.98 | 0.45, 1.14, 1.90 | 1,131 |

What failed, or was rejected:

- **A short time slice alone** left the loop's wait for its core as it was. A thread preempts only while it has had less than its share, and ZGC runs several threads.
- **A fixed interval between replies.** At 500 µs the last replies exceeded their delay limit and left together (p99 3.8 ms). At 250 µs a cold router stayed saturated for 30 ms.
  The interval now follows from the time that remains. A steady stream of late replies is not paced, since that would only add latency.
- **Less garbage for each row** was rejected on paper: the scan would get faster, and boxed values alone keep the rate near 0.5 GB a second.
- **A larger young generation by launcher flags** costs every server the memory, and the serial collector applies `NewRatio` only after a full collection. So the sizer writes two flags, on JDK 25 only.
  It reacts after 1 to 2 s, during which a first scan pauses its server as before. Bulk loads keep the small generation, since their pauses would grow with it.
- **A host that steals** 0.1 to 1 core gives a p99 of 2 to 11 ms in both conditions, and ratios from 0.6 to 2.0. The benchmark therefore also reports the seconds without steal time.

## Results

Three rounds on a machine of 32 cores with hardly any steal time, three cases at once. `CYCLE_COUNT` was 10 for the first three rows and 8 for the next two. No request of the light load failed, and no answer was wrong.

| Beside | Reads' p99 in ms | Read ratio | Its A/A control | Write ratio |
|---|---|---|---|---|
| A hot row, 9cd26fbb | 0.87 to 1.23, 0.70 to 0.83, 0.65 to 0.81 | 1.41, 1.19, 1.25 | 0.92, 1.04, 1.06 | 1.11, 0.87, 1.17 |
| A slow shard, 9cd26fbb | 0.78 to 1.62, 0.87 to 1.35, 0.66 to 1.23 | **2.08, 1.55, 1.86** | 1.07, 0.50, 0.98 | **1.54**, 0.98, **1.53** |
| Scans, 9cd26fbb | 0.70 to 1.19, 0.70 to 0.82, 0.62 to 1.27 | **1.70**, 1.17, **2.05** | 0.96, 0.97, 1.02 | 1.35, 0.89, **1.84** |
| Scans, with `HeapLimiter`'s allowance | 0.66 to 0.89, 0.69 to 1.08, 0.65 to 0.95 | 1.35, **1.57**, 1.46 | 0.93, 1.20, 1.03 | 1.27, 0.91, 0.80 |
| Control: the slow shard on two cores of its own | 0.76 to 2.06, 0.70 to 0.95, 0.65 to 1.11 | **2.71**, 1.36, **1.71** | 0.90, 0.87, 0.97 | 1.48, 1.07, 1.31 |

- **Scans.** Their snapshots make writes copy nodes, and earlier runs had a full collection of 110 to 140 ms, which is 0.5% of a round's disturbed time. The allowance makes those rarer, and so moves them beyond a run
  of this length; they still happen. The sizer also got more slack in that commit, and the two were not measured apart. What remains was not traced.
  The 64 got 5.6 to 7.9 answers a second, against 8 to 10 on earlier commits and other hosts. That was not traced either; servers were given `PerMethodTrapLimit=0` in between.
- **The slow shard.** In a profile folded by the time since the shard resumed, the router is 85 to 90% busy from 2 to 6 ms, and only reads of the first 6 ms are slower. That is 4% of the time. The profile is flat:
  receiving the responses and their repeats, and a merged layout that each multi-shard read builds anew. The control shows that sharing cores with the slow shard is not the cause.
  Next would be to cache that layout, and not to repeat lookups to a shard whose three servers are all silent.

| Four times the best rate, with `CYCLE_COUNT=4` | Best rate | Answered, % | A/A, % | In two separate runs, % | Slowest attempt, ms |
|---|---|---|---|---|---|
| Router | 44,257, 42,813, 44,714 | 91, **88**, 90 | 100, 97, 96 | 111, 100, 94 | 303, 237, 255 |
| Router without nice 7, on another host | 36,121, 38,726, 34,928 | 100, 95, 98 | 95, 96, 106 | 105, 95, 98 | 606, 276, 338 |
| Shard | 134,111, 139,649, 123,723 | 112, 115, 116 | 100, 100, 103 | 133, 113, 108 | 266, 193, 193 |
| Scans, two pairs of runs a round | 3.4, 3.2, 3.4 | **81**, 94, **87** | | | **1,491, 1,286, 1,442** |

All are 1870f422 before its rebase; the last three rows had a warm-up of 30 s. The two router rows differ in host and warm-up, so they do not show what nice 7 costs. The loss with 3,000 connections is still not profiled.

**Scans miss both parts of target 4:** a scan costs about 0.3 s, so the limit is 1.2 s. Single pairs range from 67 to 100%, with about 30 answers in each run. That is worse than on ef571ac4 (97, 98, 89%, within 1.1 s), on another host.
The shorter slices, the young generation's resizing and `PerMethodTrapLimit=0` came in between.

## Switching the suspects off

Variants of bff1ea11 ran side by side on one machine of 32 cores, one cluster each, so a variant's cores and compiled code are not controlled for.
The scans case had six cores instead of ten, four of them for servers, and three pairs of runs of 24 s, with about 50 answers in a run.
Beside scans, a cluster had seven cores and 16 cycles, and only the 36 to 39 s a condition without steal time count.

| Variant | Scans' best rate | Answered at 4x, % | Slowest attempt, ms | Beside scans: reads' p50 and p99, ms | The 64, a second |
|---|---|---|---|---|---|
| Unchanged | 3.0, 3.1, 3.4 | 96, 70, 80 | 1,524 | 0.43 to 0.47; 0.81 to 1.12 (1.38x) | 6.2 |
| Slices of 100 µs | (1.3), 3.1, 3.3 | (238), 88, 92 | 1,835 | 0.43 to 0.57; 0.77 to 1.52 (1.97x) | 6.3 |
| A young generation of 8 MB | 2.9, 2.9, 2.7 | 87, 55, 58 | 1,942 | | |
| Default trap limits | 4.4, 3.8, 4.1 | 90, 75, 80 | 1,286 | 0.42 to 0.45; 0.74 to 1.10 (1.49x) | 8.3 |
| All three | (1.3), 3.8, 3.3 | (243), 70, 85 | 1,237 | | |

In the pairs in parentheses the first run was slow, probably because it was not optimized yet; the warm-up was 15 s. All four mechanisms stay:

- **The short slices** cost no measurable scan rate, and are what brings reads beside scans under 1.5x. **Without the sizer** scans are slower and fewer are answered.
- **Code without traps costs scans a quarter of their rate,** where lookups lose 5%. That explains most of the lower rate beside other traffic. `CompileCommand` has no trap limit for a single method,
  and the option removes a failover's stall (`failover-stalls.md`). With HotSpot's default inlining limits, one cluster's last best rate was 3.9 against 3.4 to 3.8 in four others, which decides nothing.
- **Nice 7 costs a saturated router nothing.** In one router, the priority of those 20 threads alternated with each of 16 cycles. It answered 98 and 104% of 35,000 a second with nice 7, and 95 and 97% with nice 0.
- **The share of scans answered also misses with all three reverted,** so they are not its only cause, and single pairs vary too much to rank the slices. That loss is not traced. There are two candidates: shards that follow `Cancel` all wait for the slowest one,
  and the generator does not count an answer that arrives over 10 s after its request was due, which retries make common. A control on 66174442 could not separate them, because the host's speed rose meanwhile: 95 to 140% with retries, 91 to 139% without.
  An earlier attempt at that control lost half of its CPU time to the host, and was discarded.

Then `benchmarks/overload.py` ran unchanged on 66174442, with `CYCLE_COUNT=8`, three cases at once and hardly any steal time. No answer was wrong, and no request of the router's or the shard's case failed.

| Four times the best rate | Best rate | Answered, % | A/A, % | In two separate runs, % | Slowest attempt, ms |
|---|---|---|---|---|---|
| Router | 38,056, 42,058, 43,823 | 95, 91, **89** | 99, 93, 102 | **82**, 110, 99 | 672, 250, 238 |
| Shard | 133,114, 131,889, 132,344 | 101, 120, 115 | 103, 105, 106 | 121, 125, 114 | 203, 175, 475 |
| Scans, two pairs of runs a round | 2.5, 3.0, 3.0 | 100, 98, 105 | | | 1,556, **1,425, 1,384** |

Taking a scan's cost as the inverse of the best rate, the slowest attempts took 3.8, 4.2 and 4.2 times that; their p99 in the variants above was about 0.8 s. No scan code was changed for these rounds,
so their difference from 81, 94 and 87% is not a gain. The router stays near 90% with 3,000 connections.
