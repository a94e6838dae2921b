# Two readers with one checkpoint, and a wider selection

**Problem.** During an overlapping deploy, two `stream` processes with one name and checkpoint both delivered every event. A checkpoint that was resumed with more tables omitted their rows without a word. Both were found by a tester (a model).

## Fencing

| Option | Result |
|---|---|
| A file lock | No duplicate at all, but only on one machine. Kept as the first check. |
| Refuse a name that is connected | The two readers may use different servers, and a crashed or paused one would block its successor for up to an hour. A lease would need clocks. |
| An id inside the checkpoint | Misses two machines that both start without one. |
| **The last claim in the shard's log wins** | Chosen. A claim is a system record. A server ends an earlier run's session when it applies the claim, before it sends a later entry, so lag and pauses do not matter. |

Readers that start together could each win some shards, and then all exit. For 10 s after a claim, only a run with a later start time may replace it. A wrong clock can therefore refuse a new reader for 10 s, but never admit two. `MirrorModelTest` reopens a reader within one millisecond, and the new one lost half of those ties, so start times now increase within a process.

Only named readers that keep a checkpoint claim. In-memory consumers, such as several `SearchIndex` processes, may share a name. The Kafka connector has its own fencing.

A fenced reader fails with `IllegalStateException`. A `StreamRefusedException` would tell consumers to discard their state and take a snapshot.

**Cost.** One more handshake and one log entry for each shard at each start, and a start needs the shard's leader. Not measured.

## Added tables

The checkpoint lists its globs, and a selection that they do not include is refused. Sending the added table's snapshot instead would break the rule that `SnapshotStarted` means "discard this shard", on which every consumer relies. Checkpoints of earlier releases list nothing, and are accepted once.

**Test.** `ResumeCheckTest`.
