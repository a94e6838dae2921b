# Server memory

## Problem

The target is 120 MB PSS with 5,000 tables and 100,000 rows. The first measurement was 228 MB on the primary and
156 to 164 MB on the replicas, although the live heap was 32 MB (21.6 MB of it byte arrays). The guess that the row
store was at fault was wrong.

## What each change gained

One shard after `bench prepare` and about 35 s of `bench run`; PSS from `smaps_rollup`; one run each, on a shared
machine. Each row adds to the one above.

| Change | Load | Primary | Replicas |
|---|---|---|---|
| None | 1,200/s | 228 MB | 156, 164 MB |
| `-XX:TrimNativeHeapInterval=5000`, which returns what the compiler has freed | 1,200/s | 135 | 121, 122 |
| Compact object headers, lower heap free ratios | 1,200/s | 134 | 121, 124 |
| `MALLOC_ARENA_MAX=1`, two compiler threads | 1,200/s | 117 | 111, 112 |

## The old generation was never collected

The heap ratios gained nothing because no full collection ever ran: JDK 25's serial collector enlarges the old
generation up to `-Xmx` first. Every replaced row is promoted garbage, so a server would have grown to its 1 GB limit.
With 50 s of the billing workload at 3,000 requests/s, and an unrelocated class archive:

| | Primary | Replicas | Heap |
|---|---|---|---|
| No explicit collection | 186 MB | 152, 161 MB | 96 to 121 MB |
| `HeapLimiter` | 117 | 105, 110 | 61 |
| and heap free ratios of 10 and 20 | 111 | 96, 97 | 44 to 49 |

A lower `-Xmx` would do the same for one data size, but the limit has to leave room for larger shards. `HeapLimiter`
compares the heap with the size of the stored rows, so loading rows triggers nothing.

The price is a pause of 50 to 200 ms at this size, and 250 to 370 ms with a million more rows. The first version
collected whenever 18 MB of garbage had gathered, which under that load was every 12 s: over 1% of the time, and so in
the 99th percentile. Collections are now spaced at 2,000 times their pause, and a shard with many writes uses more
heap instead.

## Result

With the launcher's options, after 340 s at 1,172 requests/s (one shard of the full load, without stream readers): 91 MB on the
primary, 93 and 97 MB on the replicas. Read p99.9 was 11 ms and the maximum, a full collection, 130 ms.

## Second round: promoting nothing

With C2 (`jvm-options.md`), servers on separate machines had a median of 113 MB and a maximum of 125 MB after 8 minutes, and rising.
A class histogram of the old generation and the collector's log showed three causes.

| Cause | Change | Measured |
|---|---|---|
| Every replaced row was old garbage, and after a checkpoint most tree nodes were copied, although it had ended long before | Snapshots are closed. While none is open, nodes change in place and `ValuePool` reuses the arrays of replaced rows. | Promotion fell from about 26 KB/s to 3 or 4 KB/s |
| `HeapLimiter` counted the young generation and assumed too small a live heap | It reads the old generation, and starts from 15 MB | The full collection 1 to 3 minutes into a load, which freed 1 or 2 MB of old garbage on 8 of 9 servers, is gone |
| Each process extracted its own copy of the TLS library | One copy beside the ahead-of-time cache | 2 MB of each process are now shared |

The spacing of full collections is now 500 times their pause instead of 2,000, since one slow collection suspended the limit for 15 minutes.
Its own gain was not measured.

Not built: values packed into leaves, because a transaction's snapshot would then make each write copy 4 KB; and weak references
alone instead of closing snapshots, because a promoted view would count as open until a full collection. The weak reference remains for
snapshots that are never closed, such as one that a stream reader abandons: reuse then stops until the view is collected. A read of a closed snapshot throws once its arrays can be reused.

### Result

Commit 740005b, three shards at 1,172 requests/s each for 20 minutes, with TLS, the cache, a router of 100 query threads, 60 consumers and a
rollout. Both replicas of one shard were 90 s behind. One run, everything on 4 cores of a busy machine, PSS sampled every 20 s.

| Servers | Final PSS | Highest sample | Full collections |
|---|---|---|---|
| Six of the undelayed shards | 98 to 105 MB | 111 MB | None |
| Two delayed replicas | 107 and 108 MB | 118 MB | 3 each, of 100 to 164 ms |
| Their primary | 115 MB | 116 MB; 120 MB just after the load | 1, of 159 ms |

Young pauses had a median of 1.8 ms, a p99 of 8 ms and a maximum of 26 ms. No answer was wrong. 16,609 of 4.2 million requests failed; the only
backlog was in the first minute, when 13 cold JVMs shared the 4 cores, so the run says nothing about latency.

Full collections are rarer, not gone: by extrapolation, one in 40 to 60 minutes. A delayed replica still promotes 35 KB/s, probably its cached log entries.
