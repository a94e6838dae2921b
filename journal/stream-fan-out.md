# The cost of live fan-out

## Problem

Sixty consumers of 256 shards took 77,000 batches a second. Each replica wrote to its 30 readers in one event-loop iteration,
beside queries. On separate machines, streams were 85% of all bytes (236 B an event).

## Method

`benchmarks/streams/fan_out.py`: 2 shards at the full load with TLS and 60 consumers, all on 4 cores of a machine at a load
average of 40 to 65, with C1 servers. The readers were patched to the 64 KB receive window that they have with 256 shards, so
that credit messages are as frequent as at full size. Figures are for one shard and second.

| Each row adds to the one above | Runs | TCP segments | Bytes | Consumers' wake-ups | Lag p50 / p99, ms |
|---|---|---|---|---|---|
| Before: 200 ms delay | 3 | 715 to 721 | 1.72 MB | 859 to 870 | 125 / 242 to 248 |
| 350 ms delay | 1 | 445 | | 657 | 200 / 383 |
| One stream replica, and staggered groups of 4 | 6 | 446 to 451 | 1.69 MB | 667 to 690 | 202 / 387 to 397 |
| Deflate, and groups of 8 | 4 | 463 | 0.94 MB | 668 to 704 | 203 / 399 to 403 |

Bytes are from one run a row, segments from 3, 1, 2 and 1, and wake-ups from at most 3: the script's first version often took
its second sample after the consumers had ended. In a 5 s run on JVMs that had just started, lag p99 was 508 ms.

- **Segments** are a batch and its acknowledgement, and a credit message with its own for every 32 KB. Only the delay reduces them.
  It costs every consumer 75 ms of median lag.
- **CPU** differences were within the noise. Relative to the primary of the same run, the two replicas together used 1.13 before and
  1.15 to 1.19 after the third row. The stream replica alone used 0.58 to 0.62 without compression and 0.53 to 0.55 with it and the larger groups.
  So no CPU gain is claimed on loopback, and compression has no visible cost.
- **Query latency** was not resolved either: read p99 was 6.6, 7.6 and 8.7 ms before, and 4.1, 10.9 and 10.2 ms in the alternating runs of
  the third row, with the consumers on the servers' cores.
- **Bursts** are 8 batches instead of 30, which `StreamProtocolTest` checks. Each group receives everything up to the moment of its
  flush, so staggering adds no lag. Its own effect on a network was not measured.

## The stream replica

Routers send point lookups and witnesses to the member after the primary, so readers now use the third member. The other two
decline with the flag that only a primary set before, so 0.1.0 readers follow too. A resume by position takes 2 handshakes a shard
on average instead of 1.33. A replica that is a reader's fallback keeps it for ten minutes, not one: if the stream replica's machine is lost,
each new attempt costs a 3 s timeout, which once a minute would be 5% of that shard's events.

## Compression

200 of the load's transactions in batches of 40, in a warm loop:

| | Bytes an event | Compress, ns | Decompress, ns |
|---|---|---|---|
| None | 227 | | |
| After image as a delta of the before image (common prefix and suffix) | 162 | | |
| Netty's Snappy | 139 | 1,029 | |
| LZ4 in Java | 139 | 515 | 136 |
| zstd, level 1 | 124 | 691 | 287 |
| **Deflate, level 1** | 123 | 2,900 | 796 |

Deflate is in the JDK; zstd would add a native library to every server and consumer. With 8 groups Deflate computes to 0.7 cores
over 256 shards. Batches over 32 KB are sent uncompressed, to bound the event loop's time, and so is catch-up.

A 0.1.0 server closes a connection on an unknown tag or trailing bytes. The reader therefore announces compression with a credit
limit of `Long.MIN_VALUE`, which that server ignores. Readers and servers from before and after the change were run against each other
under load, in both directions, with no violation.

## Not built

| Idea | Estimate |
|---|---|
| Credit at three quarters of the window instead of half | 4% of the stream's segments, and less pipelining in a catch-up. |
| A 32 MB default buffer | 10% of the segments, for twice a stalled consumer's heap. |
| Waking the consumer's thread at most every 10 ms | 630 of 1,460 wake-ups a second for each consumer, but a slower catch-up with small buffers. |
