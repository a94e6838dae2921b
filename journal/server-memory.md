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

With the launcher's options, after 340 s at 1,172 requests/s (one Kiwano shard, without stream readers): 91 MB on the
primary, 93 and 97 MB on the replicas. Read p99.9 was 11 ms and the maximum, a full collection, 130 ms.
