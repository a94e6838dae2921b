# JVM options for 768 small servers and 40 routers

## Problem

The first run on separate machines (a quarter of the full load: 64 shards, 10 routers, 75,000 queries/s, ten
8-core virtual machines) never caught up: read p50 was 7 s and a third of the requests failed, with no
wrong answer. One primary's threads showed why. After a minute its optimizing compiler had used 20.9 s
of CPU, as much as its event loop (21.2 s), and each machine ran 19 such servers. Resident memory was
200 to 250 MB a server. Starting a machine's 20 nodes took 19 to 28 s.

## Experiments

All at 75,000 queries/s during a rollout with 60 consumers, 20 to 25 s measured, one run each. Rows from
the third on have routers and generators on 10 machines and servers on 12 others. Times in ms.

| Change from the row above | Read p50 / p99 / p99.9 | Write p99 | Server cores | Router cores | Server PSS, median |
|---|---|---|---|---|---|
| Baseline, 10 machines | 7,078 / failed | failed | | | 200+ MB (RSS) |
| Servers on C1 only | 5,702 / failed | failed | | | |
| Ahead-of-time cache, heap and malloc trimming; 22 machines | 8.5 / 60 / 90 | 65 | 37.3 | 9.1 | 110 MB |
| Two query threads, a 192 MB young generation and huge pages on routers | 5.9 / 35 / 57 | 54 | 37.5 | 11.2 | 106 MB |
| ZGC on routers, and C2 at low priority on servers (after 2 minutes) | 5.5 / 28 / 43 | 43 | 33.8 | 11.2 | 126 MB |

The rows change more than one thing, since each cost two minutes of a cluster. What can be told apart:

- **Router threads.** One query loop was 84 to 100% busy at 7,500 queries/s. On loopback the same query
  costs a quarter of that. The profile is flat: 44% kernel, 41% Java, 10% TLS, and no method above 4%.
- **A larger young generation was a wrong guess.** It made pauses rarer and longer, 27 ms instead of 10 ms,
  so something does survive in proportion. ZGC's pauses were all under 0.7 ms at the same router CPU.
- **C2 on servers** saves 10% of their CPU once warm, costs 17% more for the first minute, and adds 20 MB,
  which breaks the 120 MB target. Servers stayed on C1 until the second round, below.
- **Memory** is in `server-memory.md`.

C1 alone did not rescue the ten-machine layout. At 45,000 queries/s its slowest machine had 10% idle time
and the p99 was still 9 s; CPU use barely fell from that at 75,000, because it goes to wake-ups, which
amortize only under saturation.

## C1 costs more than the first experiment showed

The last comparison on separate machines alternated the tag `baseline`, which has C2 and no `HeapLimiter`, with the release.
Over its three runs the baseline's servers fell from 38 to 28 and 24 cores as they compiled, while the release stayed at 34 to 35.
So the 10% above was taken too early; after a few minutes of load the gain is nearer 28%, which would bring the full load under
150 cores. The baseline's read p99 was also no worse: 73, 36 and 55 ms against 67, 63 and 212. In the 212 ms run one router
had 335 ms and the others 18 to 69, and each build used its own generator, so p99 does not separate them cleanly.

The default was left alone, since a change could not have been measured at full size. The next experiment is C2 with heap and
malloc trimming for 20 minutes: it had a median PSS of 126 MB, so targets 3 and 14 may be closer to compatible than they look.

## Smaller changes

| Change | Measured |
|---|---|
| BouncyCastle off the nodes' class path | A TLS router without the ahead-of-time cache started with 5.0 to 5.4 s of CPU instead of 6.6 to 7.4 s (three alternating runs, busy machine). |
| `Unsafe` allowed on nodes | Expected to make C1's buffer access cheaper. Measured in the second round. |
| The ahead-of-time cache | Measured in the second round. |
| `SoftMaxHeapSize` on routers | PSS 430 MB instead of 1,200 MB at a quarter of the load, with about 4% more router CPU. |

## Second round: C2 within the memory limit

The choice of C1 above was wrong, and so was the belief that the kernel dominates. A profile of a C1 primary put 63% of its
time in compiled Java and 26% in the kernel. No method had over 1.1%: with cold caches every call that is not inlined is a miss.

**The ahead-of-time cache had hidden C2's gain.** With a cache recorded under C1, `-XX:TieredStopAtLevel=4` compiled almost
nothing with C2 and gained nothing (417 µs against 407 in the event loop). With `-XX:-AOTReplayTraining` it did. A cache recorded
with C2 was neutral after training on an idle machine, and 20% worse after 2 minutes when trained on a busy one. Replay is off.

### Each option alone

`benchmarks/server-options.py` at commit 6241e46: 20 shards side by side on an idle 32-core machine, one option set each, with TLS,
1,172 requests/s a shard and 60 consumers. One run. CPU is in µs a request, for a shard's three servers. Start-up includes
recovering 5,000 tables. PSS is the largest server's, as if 8 servers shared their files.

| Options | Start-up, s | CPU, 0 to 30 s | CPU, 120 to 150 s | PSS at 150 s (highest), MB |
|---|---|---|---|---|
| C1 and C2, `InlineSmallCode=1000`, `FreqInlineSize=150`, huge pages; three shards | 5.4 to 5.5 | 567 to 588 | 234 to 238 | 101 to 102 (105) |
| C1 only and no huge pages, as in 0.1.0 | 3.0 | 433 | 370 | 86 (86) |
| No huge pages | 5.7 | 618 | 251 | 96 (100) |
| The JVM's inlining limits | 6.0 | 746 | 234 | 104 (121) |
| C2 only | 5.0 | 803 | 236 | 87 (92) |
| No ahead-of-time cache | 6.3 | 601 | 239 | 123 (130) |
| No cache, compact object headers | 6.2 | 607 | 237 | 122 (124) |
| Profile replay | 5.3 | 553 | 237 | 101 (101) |
| `-Dio.netty.noUnsafe=true` | 5.4 | 586 | 235 | 104 (111) |
| Young generation of 4 MB; of 16 MB | 5.5 | 596; 579 | 233; 232 | 105; 114 |
| Generational Shenandoah, a cycle every 5 s, no huge pages | 6.8 | 714 | 278 | 122 (151) |

- **The cache** saves 22 MB and 0.9 s of start-up CPU a server, and no steady CPU. **`Unsafe`** gains nothing measurable on a C2 server.
- **Huge pages** save 6% (8 to 10% on a busy machine). A young collection that touches a new one took up to 10 ms, against at most 2.7 ms without.
- **Compact headers** gave 8% fewer young collections.
- **C2 only** is the smallest, but schema changes, failover and even the log sync stay interpreted for minutes or for good.
- **Shenandoah** paused at most 0.7 ms, against a median of 1.2 ms for young and 60 ms for full serial collections. It misses the memory target.
- **G1**, under C1 on a busy machine: young pauses of 5.1 ms against 2.2, remark pauses of 11 ms, and 6% more CPU.
- Within 3% of the default: lower C2 thresholds, `TrustFinalNonStaticFields`, `UseAVX=2`, and Netty without bounds checks.

### C2's peak memory

One compilation took up to 21 MB, which the process keeps for up to 10 s. Schema changes cause recompilation, so among 768
servers some are always at that peak. Largest compilation of three servers, from `-XX:CompileCommand=MemStat`, on a busy machine:

| Options, with `LoopUnrollLimit=0` | Largest, MB | Compilations over 10 MB | Event loop CPU |
|---|---|---|---|
| `FreqInlineSize=150` | 16 | 11 | |
| **`FreqInlineSize=100`, `MaxInlineLevel=9`** | 14 | 2 | +2% |
| `InlineSmallCode=500`, `MaxInlineLevel=7`, fewer loop optimizations | 15 | 5 | +4% |
| `MemLimit` of 10 MB, which leaves the largest methods to C1 | 14 | 11 | +2% |

An unsegmented code cache commits 15 MB instead of 19 to 22 (measured together with `MaxInlineLevel`, `LoopUnrollLimit` and no OSR).
Less C1 inlining saved 1 MB. Netty's pooled allocator with 256 KB chunks saved 3 MB for 2 to 4% more CPU. Neither is used.
