# The Kafka Connect connector

Connect stores, for each source partition, the offset of the last record whose predecessors are all acknowledged. It does so on a
timer, so after a crash any earlier record's offset can be the stored one, or none.

| Question | Rejected | Chosen |
|---|---|---|
| Source partition | The task, with one checkpoint for its shards: a change of `tasks.max` would invalidate it. | The shard. |
| A record's offset | Its own position. Rows of a transaction share one, so a restart would skip the remaining rows. | The checkpoint of `AcknowledgementTracker` after that event, which also handles MySQL transactions that span positions. |
| Start `now` | A worker killed before its first offset commit would start at a later "now", and skip changes. | A fixed time. |
| Readers | One for each task. A shard that waits for an offset commit would stall the others. | One for each shard, on the task's event loop. It costs a definition cache for each shard, and a 20 ms sleep when all are idle. |

## A repeated snapshot

The stream's contract is that a consumer discards a shard's rows when its snapshot restarts. A Kafka sink cannot, so a row that the
first attempt wrote and that was deleted before the second would stay for ever.

- A truncate record was rejected: it would also remove the other shards' rows.
- Replaying deletes from the earliest retained position was rejected: without an offset, a first start cannot be told from a restart.
- Chosen: commit the first attempt's position before any row, and send the changes from there to the next attempt's position ahead
  of that attempt. A first snapshot therefore waits for one offset commit, and its position must still be retained.

## Types

`BIGINT UNSIGNED` is a `Decimal`, Debezium's `precise` mode, since its default `int64` overflows. Nullable columns have no schema
default, because `Struct.get` and `JsonConverter` would replace a stored NULL with it.

## Throughput

A snapshot of 400,000 rows of five columns from 4 shards over TLS, with one task and `JsonConverter`, timed from the connector's
creation to its last committed offset. Everything ran on one 32-core machine with a load average of 20 to 50 from other work.

| Producer | Three runs | Topic size | The task's thread, in a few stack samples |
|---|---|---|---|
| Connect's defaults | Each unfinished after about 70 s | 1,005 MB | Mostly waits for the producer's buffer: a 16 KB batch holds six records |
| `batch.size=262144` and `lz4`, measured only together | 16.9, 11.4 and 10.5 s | 30 MB | In Connect's converter and data classes |

The manual's configuration has both properties.

## Wrong guesses

`NOT NULL DEFAULT 'EUR'` was first a required field with that default, as in Debezium. The JDBC sink added it as `LONGTEXT NOT NULL`
without the default, and then failed on a row from a shard that the rollout had not reached. One database never sends an older
schema after a newer one; shards do. All fields outside the key are now optional, and a `CHAR` or `VARCHAR` with a default names its
source type, so that the sink keeps the default.

An update of a primary key was assumed to arrive as a delete and an insert. From MySQL it is one update, which left the old key in the
mirror. The connector now splits it.

An earlier implementation (last commit 85e32da3) had one reader for each task, and replayed only deletes, inside one `poll` call.
One shard that was down delayed the first snapshots of its whole task, and a long replay was held in memory.

The first comparison of a MySQL table with its mirror failed on `BIT`, `YEAR` and `DOUBLE`. The stored values were equal: the test
read the two sides with different JDBC drivers.

## A change of the record key

A new name or type of a key column gives the same row another serialized key, and so another partition: a sink can apply the older update
last, and compaction keeps the old key for ever. Choosing the partition in the connector from the key's value would need the partition
count, and would not repair compaction. Pausing until sinks have caught up cannot be observed from a source. So the task fails before the
statement, and `accept.key.changes` is for topics where neither matters.
