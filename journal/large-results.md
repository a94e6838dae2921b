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
