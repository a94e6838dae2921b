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

Only readers that keep a checkpoint claim. In-memory consumers, such as several `SearchIndex` processes, may share a name. The Kafka connector has its own fencing.

A fenced reader fails with `IllegalStateException`. A `StreamRefusedException` would tell consumers to discard their state and take a snapshot.

**Cost.** One more handshake and one log entry for each shard at each start, and a start needs the shard's leader. Not measured.

## Readers without a name

At first only names were claimed, so two machines that resumed one checkpoint without `--name` both delivered every event.

| Option | Result |
|---|---|
| Require a name with a checkpoint | Breaks the manual's first example. |
| Claim the default name | Independent unnamed consumers would fence each other. |
| Claim a digest of the checkpoint or its path | Independent consumers that stop in an idle cluster have equal checkpoints, and two copies of different age have not. |
| **A random id in the checkpoint, claimed like a name** | Chosen. |

A run that creates the id logs no claim, since it has no predecessor; any later claim fences it. A resume now needs each shard's leader, as a named reader's does.

Two unnamed readers that both start without a checkpoint, or from one of 0.4.1, get different ids. Their inputs are those of two independent consumers, which must both run, so only the file lock can separate them.

## Added tables

The checkpoint lists its globs, and a selection that they do not include is refused. Sending the added table's snapshot instead would break the rule that `SnapshotStarted` means "discard this shard", on which every consumer relies.

Checkpoints of earlier releases list nothing, and were at first accepted once. But each shard has recorded a named reader's filter, so the reader now asks the leader for it before it claims or subscribes,
which would replace the record. Checkpoints list no tables until every shard has answered; otherwise a shard without a record could advance the checkpoint, and the next run would skip the check.

**No check can exist for an unnamed reader of 0.4.1.** Run one with `--tables a` and one with `--tables a,b` to the same end of one log. A checkpoint holds only positions, which advance over filtered entries too, and
no shard stores an unnamed reader. So both leave the same checkpoint and the same cluster, and a resume with `a,b` is wrong for the first and right for the second. Refusing both would stop every unattended
consumer at the upgrade. The same holds for a name whose record is forgotten, or whose filter exceeded 1 KB. The command prints a notice, and the manual states the limit.

**Test.** `ResumeCheckTest`.
