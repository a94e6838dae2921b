# Bounding a statement's slices

## Problem

A slice was 128 rows, whatever a row cost. A `LIKE` with a worst-case pattern over 60 KB values, a hundred `MAX`es of
one 15 MB value and an `IN` list of 99,000 keys each held the event loop for seconds, and some caused elections.

## Options for one expensive row

| Option | Why not |
|---|---|
| A resumable evaluator | Every operator, `LIKE` and JSON normalization would need explicit state, on the hot path. |
| A virtual thread for each slow statement | Fair, but 64 of them hold 64 rows' intermediate values at once. |
| All multi-step statements on a worker thread | One slow row would delay every ordinary range scan. |
| **Count work; restart on one worker thread when a row exceeds half a millisecond** | Chosen. An execution changes nothing, so restarting it at most doubles its cost. |

The count, not a clock, ends a slice, so simulated tests are deterministic. A row may take 2^30 units on the worker, which
bounds how long other slow statements wait.

## Large transactions

The benchmark then showed stalls that the slices did not cover. The probe's worst read and write, in milliseconds, for 200,000
rows with a unique index (one run each, on 32 cores with a load average of 25 to 35):

| | Insert | Update in a transaction | Commit | Delete |
|---|---|---|---|---|
| Staged and applied in one event | 441, 1,121 | 878, 898 | 1,842, 2,788 | 618, 624 |
| Staged in slices, applied as an overlay | 109, 255 | 503, 513 | 369, 490 | 39, 79 |
| With a better hash for lock keys | 205, 225 | 283, 294 | 326, 481 | 48, 74 |

Pausing the application of an entry halfway was rejected: checkpoints and snapshots would see half a transaction, and every
later entry would wait. The overlay is the write set that the primary has built anyway. What remains is taking and
releasing the locks in one event, encoding the entry, and collections of 40 to 90 ms in quick succession.

## A 16 MB value

Inserting one delayed the probe by 625 and 1,000 ms. The guess was the collector, but its longest pause was 40 ms. A profile showed
about a dozen copies between the socket and the tree, each into memory that the heap had just acquired. With
`-Xms1g -XX:+AlwaysPreTouch` the delays were 82 and 163 ms. Separate servers start small on purpose, so this is not fixed.

## What the random test found

- A router with 64 MB ended on two long statements: a packet was charged its length while its buffer doubled.
- A primary ended under concurrent scans of large rows. Bounding one row's evaluation was not enough, because each statement kept its
  last row, that row's decoded values and the next row between its steps. The first guess was the index builds that ran at the
  time. Three reruns passed, so the cause was found by reading; a heap dump later showed 400 MB under suspended scans.

## Second pass: locks and large messages

The probe's worst read and write in ms, on an otherwise idle 32-core virtual machine, each run listed. The last column ran three
clusters side by side, and its first run was the machine's first use of its memory.

| Step | Before | Locks as one set; five fewer copies of an entry | Also chunked messages; one copy fewer in the tree |
|---|---|---|---|
| Update 200,000 rows in a transaction | 147/156, 165/173, 104/114 | 39/42, 35/38 | 37/45, 40/47, 41/46 |
| Commit it | 102/148, 136/183, 95/96 | 66/100, 74/115 | 60/98, 64/102, 88/138 |
| Insert 200,000 rows | 82/89, 126/130, 64/66 | 113/102, 200/212 | 163/167, 131/135, 122/134 |
| Insert a 16 MB value | 104/245, 104/226, 123/248 | 98/220, 96/210 | 941/663, 103/197, 89/214 |
| Read it | 143/149, 93/140, 117/124 | 90/94, 114/87 | 163/225, 67/89, 71/98 |
| 64 clients read 30 MB each | 431/539, 201/249, 180/230 | 218/222, 215/223 | 372/372, 120/119, 115/113 |

- Removing copies on the way to the log gained little. A small write still waits for 16 MB to be sent, written and synced twice.
- Direct buffers of tens of megabytes were what held the loops under large results. Netty does not pool them, and regrew the
  receiving one in steps. Messages of over 4 MiB now leave in chunks and arrive in one array.
- Collecting the keys made the autocommit insert worse. It takes no locks, so it no longer collects them.
- Not solved: full collections of 50 to 100 ms, and young ones in quick succession while a large statement's rows all survive.

A large entry was applied in one event while its table was validated. That was needless: the validation sees each row when it
is stored, and the change waits for the table's gate. A replica that is still rekeying now finishes that first.

## Steps that remain above 100 ms

The worst latency of a probe on another table, from `benchmarks/extreme-statements.sh`; median of three runs on 32 cores.

| Step | Read | Write |
|---|---|---|
| Insert a 16 MB value | 103 ms | 214 ms |
| 64 clients each read 30 MB | 120 ms | 119 ms |
| Insert 200,000 rows in one statement | 131 ms | 135 ms |
| Commit an update of 200,000 rows | 64 ms | 102 ms |
| Write 400 MB to a table of a million rows | 101 ms | 105 ms |
| The slowest 1,000 of 10,000 schema changes | 102 ms | 126 ms |

In the first run on a newly started virtual machine, the first two steps took up to 941 ms and 372 ms, and reading the 16 MB value 225 ms.
