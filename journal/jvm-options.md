# JVM options for 768 small servers and 40 routers

## Problem

The first run on separate machines (a quarter of Kiwano: 64 shards, 10 routers, 75,000 queries/s, ten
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
  which breaks the 120 MB target. Servers stay on C1. For a few heavily loaded servers,
  `SCHEMALOG_SERVER_OPTIONS=-XX:TieredStopAtLevel=4` turns it on.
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
| `Unsafe` allowed on nodes | Expected to make C1's buffer access cheaper. Not measured alone; the servers used 134 cores before it and 136 after, with the read mode changed too. |
| The ahead-of-time cache | Not measured alone. |
| `SoftMaxHeapSize` on routers | PSS 430 MB instead of 1,200 MB at a quarter of the load, with about 4% more router CPU. |
