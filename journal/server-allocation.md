# Server allocation and collection pauses

## Problem

At the full load on separate machines, each server had a young pause of 6.5 ms (median) every 3 s, and a full
collection of 200 to 500 ms about every 7 minutes. The guess was that 4 KB of garbage per message was at fault, with
the entry cache, the live tail and request results as the survivors. It was mostly wrong: the allocation profile is
flat (no site above 5% on the primary), and the survivors came from three other sources.

## Method

One shard with TLS, 1,172 requests/s and 60 stream readers. Figures are from the collector's log, over windows of 20
to 30 s. Versions ran side by side, one cluster each, on a shared machine: byte counts repeat within about 10% (young
survivors within a factor of two), and pause times are only indicative. Nothing here was measured on separate machines.

## What each change gained

On the primary. Each row adds to the one above.

| Change | Allocated | New survivors per collection | All survivors | Median young pause |
|---|---|---|---|---|
| None | 3.5 MB/s | 296 KB | 393 KB | 3.2 to 3.9 ms |
| Plan cache: 2,048 slots instead of 512, eviction after 16 consecutive misses | 3.0 | 51 to 75 | 400 | 2.2 |
| No array or wrapper for decoded lists of 0 or 1 elements; no copy of a single-row result | 2.8 | | | |
| `-XX:MaxTenuringThreshold=1` | 2.8 | 42 to 81 | 42 to 81 | 1.8 |

The last two rows ran together: the option cannot change what is allocated, and the copies never survived. On
replicas, all survivors fell from 400 KB to 85 to 140 KB, and the pause from 3.1 to 4.2 ms to 2.3 to 3.5 ms. Steady
promotion stayed at 12 to 25 KB/s, which is about the rows written. PSS stayed between 92 and 107 MB.

- **The plan cache** replaced a slot on every miss. The workload has about 800 pairs of plan and definition, so most
  of what a young collection copied was decoded plans that were about to be evicted.
- **The tenuring threshold** adapts so that the survivor space stays half full. Fewer new survivors therefore only
  made the collector copy the same stored rows more often, until the threshold was fixed.

## Checkpoints caused full collections

Most full collections came within seconds of a checkpoint. The schema history, 2.6 MB for 5,000 tables, was encoded
into one buffer, whose doublings went to the old generation and took it over `HeapLimiter`'s threshold. The history is
now encoded twice, first for its length, through a small buffer. The file format is unchanged.

| | Added to the old generation while a checkpoint is written |
|---|---|
| One buffer | 6.7 to 8.0 MB |
| Streamed | 0.5 MB |

Full collections remain, since replaced rows are old garbage, and each takes as long as before (80 to 115 ms here).
Their new interval was not measured; at the steady promotion rate it would be 8 to 15 minutes.

## What gained nothing, or was left

- `-XX:GCCardSizeInBytes=128`: card scanning was a quarter of the pause, but the pause stayed at 1.8 ms.
- **Wake-ups** are unchanged: 1,050 voluntary context switches a second on the primary, which is about one per request.
- **Readers that catch up** make a replica allocate 80 to 120 MB/s, since an entry is copied four times between the
  file and the batch. With 100 readers 80 s behind, young pauses took 279 and 318 ms of 14 s on the two replicas before
  these changes, and 196 and 239 ms after them. That is still over 1% of the time. Translating entries within the read
  buffer would remove most of the copies; it was not tried.
