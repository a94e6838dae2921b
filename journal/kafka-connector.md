# The Kafka Connect connector

## Offsets

Connect stores one offset for each source partition, and only with a record. A partition is a shard, so the number of tasks can change.
A record's offset is the last whole transaction at or before it. Heartbeat records carry the offsets that no row does: the end of a
snapshot, and the progress of a filtered shard.

## A repeated snapshot

A worker dies after writing snapshot row X, X is deleted, and the next snapshot lacks it: the mirror keeps X for ever. The command has
a marker that tells its consumer to discard the shard, but Kafka's sinks know none.

| Option | Result |
|---|---|
| Resume the stream from the first snapshot's position | Converges, but first overwrites new rows with old ones, under old column names |
| Send the deletes since the first attempt, then the snapshot | Exact. Chosen. |
| Take the first attempt's position from the snapshot's own records | Connect commits offsets up to a minute after the records, so it may be lost |

So the task first commits a position that precedes any snapshot, and waits until it reads that back. This delays the first snapshot by
up to `offset.flush.interval.ms`. There is no `now` start, since it would be lost in the same way.

## Required fields

The first version made `NOT NULL DEFAULT 'EUR'` a required field with that default, as Debezium does. The JDBC sink added it as
`LONGTEXT NOT NULL` without the default, and then failed on a row from a shard that the rollout had not reached. One database never
sends an older schema after a newer one; shards do. All fields outside the key are now optional.
