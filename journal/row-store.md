# The row store

## Problem

A server needs one ordered map with constant-time snapshots, for checkpoints, stream snapshots, transactions and
scans that run in slices. The first version (commit 8c8a314) used H2's MVStore in memory.

While a million-row index was built, read p99 on other tables of the shard rose from 4.4 to 14 ms, and p99.9 from
9 to 91 ms, although no slice was longer than about 50 µs. The guess that short slices are enough was wrong: the
collector pauses the loop too, and MVStore copies a leaf and its ancestors for every write. In an index build the
keys arrive in random order, so nearly every copied leaf survives a young collection.

## Options

100,000 rows of 170 bytes, serial collector, 8 MB young generation, three alternating runs on a shared machine with
a load average of 60. CPU is the thread's own time, without collections.

| Operation | | MVStore | Own B+ tree |
|---|---|---|---|
| Get | CPU | 1.7 to 2.4 µs | 1.5 to 2.4 µs |
| Update | CPU | 2.7 to 2.9 µs | 1.3 to 1.8 µs |
| | Allocated / promoted | 1,100 / 210 B | 232 / 160 B |
| Index entry, a million in random order | CPU | 2.9 to 3.5 µs | 1.2 to 1.9 µs |
| | Allocated / promoted | 1,250 / 282 B | 42 / 36 B |
| | Collection pauses in all | 1.2 to 1.5 s | 0.17 to 0.27 s |

A get is bound by cache misses, and gains nothing. MVStore has no mode that writes in place, so the tree is our own
(`TreeNode`, `OrderedMap`, checked against `TreeMap` with its snapshots).

A node is copied only if a snapshot was taken since it was made. That alone would gain little, because every statement
took a snapshot. So a statement now reads a view that expires at the next write, and makes it a snapshot only if it has
to continue in a later slice. Reading an expired view throws, so a mistake cannot return wrong rows.

Nodes are removed when empty but never merged. A table from which most rows are deleted keeps up to 320 bytes a row
until the server restarts.

## Packed keys

An index build still paused the loop for 6 ms at a time. Each entry was an array for the collector to copy, and each
insertion dirtied the cards of two reference arrays in the old generation. A node now keeps its keys in one byte array
(`PackedKeys`), an index leaf has no value array, and ascending insertions fill a leaf instead of half of it.

100,000 rows of 170 bytes, then a million index entries in scattered order. C2, three alternating runs on a busy machine:

| | An array per key | Packed |
|---|---|---|
| Heap for a row / an index entry | 236 / 47 B | 211 / 30 B |
| Get | 1.5 to 1.7 µs | 1.0 to 1.2 µs |
| Index entry | 1.7 to 2.4 µs | 1.3 to 1.4 µs |
| Young pauses for the million entries | 211 to 232 ms | 72 to 77 ms |
| Full collection of the rows | 31 to 41 ms | 17 to 27 ms |

The cost is that a scan copies each key.
