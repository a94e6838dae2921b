# One write-ahead log for each process

**Problem.** Each server synced its own segment, on its own thread: 2.3 syncs and 9 wake-ups a write. With 256 shards on one disk, the write p99 was 100 ms at 60,000 queries/s,
and 300,000 would need 69,000 syncs a second, which is all that this disk can do. A server's directory had to stay something that an operator can empty, restore, replace or repack.

## Options

| Option | Result |
|---|---|
| One log that replaces the segments | Rejected on paper: a new format, pruning across shards, and no directory that stands alone. |
| A log of every change to the files, with terms, generations and truncations | Rejected on paper. A rename or deletion can reach the disk before the log does, so files could change only after the commit, and readers would need an overlay. Those changes are rare, and [run off the loop](syncs-off-the-loop.md) instead. |
| Segments written only when the log is recycled | Rejected on paper. It saves the 4% of a server's CPU that the writes take, but a directory would be incomplete after every crash, not only after a power loss. |
| **A copy of the bytes that segments have not synced** | Chosen. The log only accelerates: if it is full or has failed, or a batch is large, the server syncs as before. |

**Why a replay needs no order and no record of truncations.** A segment's first index and term determine its bytes. A replay writes only to the last segment, so it can only extend a log by entries of the
same leader. Reviving a truncated entry is then the same as a crash before the truncation, and nothing of a later term is acknowledged before its segment exists durably.

**Why a restore revives nothing.** Each start draws a stream id and puts it in a marker file. A directory from a backup has no marker, and a stopped server's has none either.
A volume snapshot of a running server has one. If the log still continues it without a gap, the server recovers a later state of its own, which is safe.
Binding the marker to an inode would prevent that, but would lose writes when `data` is copied to a new disk after a power loss.

**Repacking** needs no draining. The marker names the log, any process replays it, and a log is deleted only when no marker names it.

**A failed sync of a segment** now concerns acknowledged entries, so the full file is kept instead of reused. Two segments are synced at a time, since one sync among 256 took 5 to 6 ms; that limit's own gain was not measured.
They are also spread over half of the next file, and a busy machine commits less often; see [the write p99](one-machine-capacity.md#the-write-p99).

## Evidence

32,000 simulated runs had the log beside all other faults, which also damage it, fail it, and start the server without one. The last 30,000 made 720,000 replays, with 16,555 old and 15,915 empty disks, and broke no invariant.
A missing sync of the log is caught at seed 2, and a missing sync of a segment before reuse at seed 52. The simulator has one member a log; `SharedLogTest` has four, with a power loss at a random step.
`bench faults` ran for 180 s on six packed shards without a violation.

## Gain and cost

One build with and without the log, alternating three times on 32 otherwise idle cores: 256 shards, 500 tables, 10,000 rows a shard, five loops a process, a rollout, and a profiler on one process.
The steps ran in this order for only 5 to 12 s each, so the first two include compilation. No answer was wrong and no request failed. Latencies are in ms, and CPU is the servers' µs a query.

| Load | Without | With |
|---|---|---|
| `billing` (60% writes), 30,000/s | Write p50 4,620, 2,523, 2,851; CPU 434, 483, 489 | Write p50 2.6, 4.0, 2.9 and p99 127, 177, 228; CPU 345, 440, 334 |
| `steady`, 2,000/s | Write p50 2.1, 1.6, 1.8 | Write p50 1.5, 1.6, 1.4 |
| `hot_shard`, 20,000/s | Write p50 1.5, 1.3, 1.3 and p99 155, 5.3, 4.7; CPU 154, 129, 147 | Write p50 1.3, 1.3, 1.2 and p99 4.9, 4.5, 3.8; CPU 137, 139, 121 |
| `steady`, 140,000/s | Read p99 6,160, 2,621, 3,523; CPU 87, 96, 95 | Read p99 25, 31, 35; write p99 29, 37, 62; CPU 76, 76, 77 |
| Threads that sync, of the servers' CPU at 140,000/s | 42 to 45% | 7 to 8% |
| Resident memory of the servers | 15.3 to 15.4 GB | 15.4 to 15.8 GB |

The step at 2,000/s followed a backlog in the runs without the log, so it shows only that the median did not rise. Hot rows were not measured. The log takes up to 64 MB of disk a process, and small writes reach the disk twice.
