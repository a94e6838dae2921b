# Catching up beside queries

## Problem

A replica allocated 80 to 120 MB/s for readers that caught up (`server-allocation.md`), and it served queries too.

## Allocation

One reader takes 1.5 million rows of the generated six-hour log, with TLS, C2 and a 64 KB receive window, right after the servers
start. Everything shares 4 cores of a busy machine. Three rounds; figures are for the three servers together, their JIT
compilers and scrubbers included.

| Each row adds to the one above | Allocated a row | Young pauses, ms | Server CPU a row, µs | Rows/s |
|---|---|---|---|---|
| Before | 3,186 to 3,217 B | 844, 887, 920 | 12.8, 13.0, 13.8 | 52,000 to 54,000 |
| Row batches copied from the read buffer into a reused slice buffer; a 16 KB read buffer | 1,472 to 1,577 B | 478, 444, 430 | 11.7, 11.0, 10.7 | 70,000 to 80,000 |
| A cursor continues at its file offset; the scrubber copies no entry | 631 to 644 B | 210, 210, 216 | 9.0, 9.5, 9.1 | 87,000 to 99,000 |

The guess that copies of entries were nearly everything was wrong. After the first change, a third of the remainder was the segment's sparse
index, which every slice read and decoded again. The rate fell less than the bytes a row, from 167 to 58 MB/s, since the same quarter of the background
thread's time now reads more rows. A reader with a table filter still has each record decoded once.

## Query latency

`benchmarks/streams/catch_up.py --warm-up-seconds 20 --seconds 20` on an idle 32-core machine: one shard with TLS at 1,170 queries/s, the
cluster on 8 cores, the generator and four readers on others. Each figure is the median of 8 one-second p99s, in ms, with the readers
paused and then catching up. The commits alternated.

| | 15054cb | 62f1c9d |
|---|---|---|
| Reads | 1.95 to 2.25, 2.10 to 2.46, 2.12 to 2.80 | 1.90 to 2.12, 1.96 to 2.20, 2.72 to 1.81 |
| Writes | 4.50 to 4.80, 4.67 to 4.51, 4.37 to 5.06 | 4.95 to 5.57, 5.63 to 5.62, 5.62 to 5.21 |

Catch-up added 0.3 to 0.7 ms to reads, and now adds at most 0.25 ms; the third pair shows that the noise is larger than that difference.
The later commit has both changes above, the stream replica of `stream-fan-out.md`, and unrelated changes such as C2, so this is no single
change's gain.

Spare cores matter. With the cluster and the generator on 4 cores of a busy machine, one reader still raised read p99 from 3.8 to
5.4 ms (one run, 10 s of warm-up). The pacing was left at a quarter of the time. A consumer of 256 shards is limited by its own CPU to about a
hundredth of this rate on each shard.
