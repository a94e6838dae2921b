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
