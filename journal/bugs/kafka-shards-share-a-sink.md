# One shard's DDL in the sink rows of another

Found by an independent tester (a model).

## How it showed

After a canary's `ADD COLUMN` was reverted and rolled out with another default, the other shards' rows kept the first default.
The recovery from `TRUNCATE` put another shard's truncated rows into the emptied sink.

## Cause

Each shard decided alone, but a sink's table holds all shards.

## Fix

Offsets list the defaults of added columns. A task reads those of all shards every 2 s, and sends a table again if one contradicts its own.

Offsets also record where a glob entered `accept.ddl.changes`. At a table's first replacement after that, the task rereads the log from there and sends a delete for each row.
The same rereading passes a `TRUNCATE` without an operator, if the table's whole life is in the log (`KafkaDdlTest.truncateDeletesTheRowsOfATableWhoseLogIsRetained`).
Failing once for each shard was rejected, since there can be 256.

## Test

`DdlEffectsTest.otherDefaultOnAnotherShardSendsTheRowsAgainOnce` and `ShardPollerTest.firstAcceptedReplacementDeletesTheRowsSentSinceItsAcceptance`.

## Cost

Up to 200 defaults in an offset. The shard's records wait while the log is reread.

## What a second tester found

An independent tester (a model) found more faults. `DdlEffectsTest` shows those fixed in code.

| Fault | Fix |
|---|---|
| A column, or a table, that returned with a finer type was rounded. | The offset remembers the types of 200 removed columns, and a table is compared with its former definition. |
| A table that returned with another key collation moved keys between shards, so the deletes removed live rows. | That is a change of the key. Only a table that returns with the same definition gets deletes by itself. |
| A canary's `DECIMAL` default was not listed. | Every constant default of a `NOT NULL` column is. |
| A canary's NULL, or a canary from before the snapshot, contradicted nothing. | NULL counts, and a dropped column is listed too. |
| A sink's `CHAR` dropped the trailing spaces of a later `VARCHAR`. | That change fails the task. |
| The recovery named one shard's rows, but acceptance passes all shards. | The message and the manual name all. A shard that has passed the statement by deletes sends the table again (`KafkaDdlTest`). |
| A name that was dropped under 0.4.0 returns unnoticed. | [The timeline has the names](kafka-names-dropped-before-upgrade.md). |
