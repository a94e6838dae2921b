# Events that suffice for a mirror

## Problem

Consumers of 0.2.0 got wrong results with exit status 0. A reader whose clock was 50 s ahead skipped the writes of a shard that was
down at first. A checkpoint resumed in a restored log and delivered 5 of 10 rows. A mirror could not know added columns' values, kept
a deleted row after an interrupted snapshot, and dropped a renamed table. A paused reader's lag stayed 0.0 s. Each was reproduced
with the released build, and `StreamCommandTest` and `StreamStartTest` fail against it.

## Choices

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| `now` | The primary's clock, minus the monotonic time that has elapsed when its *reply arrives*. Delay only lowers the result; up to six samples tighten it. `now()` waits 10 ms, so the error does not reach back to earlier writes. | Sending the elapsed time in the request: the handshake's duration then moves the start later and skips writes. The end of the log at first contact: loses the writes of a shard that was unreachable. |
| `now` in a checkpoint | The monotonic reading with the boot id, capped by the time of the first shard that answered. With neither, `earliest`. | The reader's wall time: a clock that is corrected between two runs skips writes again. |
| A future time | Subscribe at the end and skip earlier records in the reader, with `not_before` in the checkpoint. | Keeping the time as the checkpoint until an event passes: a filtered reader would be overtaken by pruning. |
| A restored log | A checksum of the entry's timestamp and payload, verified at each subscription. It needs no new log format and works on old logs. | A log epoch that `restore` raises: a plain copy of the directory does not raise it. The time of a term's first entry: pruning deletes it. The timestamp alone: it stays constant while a primary's clock is behind the log. |
| The entry at the prune floor | Kept on disk; the floor by size moves one entry past its segment. | Its checksum in the floor record: two format changes for one case. |
| Snapshot definitions | `SchemaChanged` events, on request in the library and always in the command. | A new event type or a component of `SnapshotStarted`: the first breaks consumers' exhaustive switches, the second their record patterns. |
| Renames | `operations()` beside the released per-name `tables()`. The server keeps both names of a rename in a filtered record. | Deriving them from the selected names: a table renamed out of the filter would still look dropped. |
| Lag of a paused process | Once a report is 6 s overdue, everything sent since counts as unpolled. | An acknowledgement for each batch: a packet more for each of 15,360 connections every 350 ms. |

## Wrong guesses

- The first version trusted a resumed monotonic reading outright. That clock stops during a suspend, which would skip writes; hence the cap.
- The first version left a checkpoint at the floor unverified, as a rare case. Pruning by size always puts the floor at a segment's end,
  where the entry was deleted.

## Cost

`benchmarks/streams/resume.py --entries 1000000 --repeats 0`, which includes 5,000 schema events, alternating with 0.2.0 on a 32-core
machine at a load average of 19 to 44. Microseconds of CPU for each row:

| Build | Consumer | 0.2.0 | Database | 0.2.0 |
|---|---|---|---|---|
| A type switch for every event, six pairs | 9.3 to 10.8, median 9.8 | 7.7 to 11.0, median 9.0 | 2.2 to 3.0 | 2.0 to 2.6 |
| `instanceof` for rows, no stream for empty `enumValues`, three pairs | 8.7, 8.8, 10.2 | 8.3, 8.6, 9.3 | 2.4, 2.6, 2.8 | 2.1, 2.6, 2.8 |

Runs of one build differ by more than the builds do, so the second row shows no more than that the cost is small. Row decoding is
unchanged. The server adds one CRC-32C for each streamed entry, and one disk read for each subscription.

## The model test

`MirrorModelTest` runs the real server, reader and JSON writer in one thread, 8 ms a seed. One run of 10,000 seeds delivered 746,242 row
events, 79,893 `ALTER`s (36,683 with `MODIFY`), 22,401 renames (11,012 rotations) and 77,196 snapshots, of which 24,140 were restarts.
It detects five faults planted in the JSON. It has one shard, and the reader's choice of backoff is not seeded.
