# Large results on a router

## Problem

`LargeResultTest` has 4 shards of 28 MB and a router with a 64 MB heap. Before this change, `SELECT *` got error 9002 instead of
1104, and a legal read of the 112,000 ids lost its connection. The router buffered all parts before it compared them with the
limit, and the merge allocated several objects for every row. Merging and encoding also ran in one step on the query loop.

## Memory

| Option | Outcome |
|---|---|
| A byte limit in each shard's request, with a second attempt | Changes the protocol, and does not bound many concurrent statements. Not built. |
| Stop reading the connection | Stalls the other statements on it. Not built. |
| **Reserve by the frame's length, and skip a refused frame as it arrives** | Kept. The frame starts with its correlation id, so the router knows the statement before it buffers the rows. |

The shards still compute and send what the router discards. Sorted parts are now merged with a priority queue that holds one
row of each shard.

## Stalls

Merges of over 2,048 rows or 256 KiB, and the encoding of over 64 KiB, run on one thread per router. Slices on the loop would
have let many results hold working copies at once.

One client ran `SELECT * FROM w ORDER BY id` (800,000 rows with a 20-character string, 4 shards, default heaps) six times on a
fresh cluster, while another sent point reads in a closed loop. The table has the slowest point read during each, in ms. The
builds alternated, on 12 cores that other work saturated, so only the ratio means much. The thread and the priority queue were
not measured separately.

| Run | Before | After |
|---|---|---|
| 1 | 1488, 1331, 1665, 663, 836, 629 | 230, 69, 41, 36, 26, 45 |
| 2 | 1792, 919, 715, 885, 574, 362 | 120, 39, 28, 28, 29, 19 |
| 3 | 1463, 489, 797, 588, 581, 355 | 187, 58, 22, 27, 30, 49 |

The loop still copies each part once in decoding, and the reply once in sending. Of 24 such reads at once, 8, 14 and 16 succeeded
before and 15, 18 and 17 after; the rest got 9004.

## Large results on a server

On two cores the same test got 9002: a refused `SELECT *` deposed primaries. The measurement is 12 such queries, with the 12 servers
pinned to two cores of a busy machine. At first they took 26 s, every server grew to between 550 and 1,040 MB and spent 3 to 6 s in the
kernel, and shards held several elections. There were four causes.

| Cause | Change | Afterwards |
|---|---|---|
| The result's array doubled, was trimmed, and was copied into the frame: each a step that maps tens of megabytes. | Rows stay in chunks of 64 KiB, which the connection sends without a copy, 128 KiB in each loop iteration. | |
| The primary looked silent, so the router asked both replicas. They built all 28 MB, and then declined it for exceeding 16 KiB. | They decline after the first step that exceeds it. | With the row above: 4 s, primaries at 260 to 320 MB, replicas at 125 MB. Still three elections. |
| After a full collection, the promoted bytes seemed negative, so the young generation grew to 128 MB and promoted a whole result in a pause of 400 ms. | Such an interval does not enlarge it. | Elections in three of seven runs, all during `HeapLimiter`'s collections of 150 to 340 ms. |
| Replicas give a primary 0.3 s while a statement waits. | From 48 MB in the old generation, the primary announces that collection with the notice that precedes a large entry. | No election in 12 runs, with pauses of up to 270 ms. |

Referring to the stored rows instead of copying them was written and dropped: the store reuses a replaced row's array, so reads copy it anyway.
The shards of one query still build up to 32 MiB each, of which the router accepts 32 MiB in all. A young generation that scans have
already enlarged can still promote a whole result in one unannounced pause.

Five pings instead of four made no difference: neither had an election in six of those runs, nor in 270 s of writes and scans on 3 shards, side by
side on two cores with 4, 16 and then 48 busy processes.
