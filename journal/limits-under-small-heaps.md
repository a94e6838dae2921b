# Limits under small heaps

## Problem

The limits were tried through PyMySQL on a two-shard cluster with `server_heap=128MB` and
`router_heap=128MB`. Most statements beyond a limit were refused within a second. Three within all
stated limits ended a process. The first two ended two servers of a shard, because the router resends a
statement whose primary has died.

| Statement | Cause | Fix |
|---|---|---|
| `INSERT` of a 6 MB JSON array of 2 million objects | One string per element | Arrays are written as they are read |
| `SELECT *` on a shard with 64 MB of rows | The result buffer doubles on its way to the 32 MiB limit | The limits on results and row changes are 1/32 of the heap, and 32 MiB at most |
| 1,345 prepared statements of 5,000 parameters | Each was charged its 10 KB of text, and held several times that | The connection that has a statement parsed is charged 16 times its text |

Charging every connection for the parsed form was rejected: pooled connections share it, and would
have reached the limit many times sooner.

## A wrong guess

Streaming the JSON arrays seemed to be the whole fix. With the default heap, an array of 5 million
integers then fitted in memory, but its `INSERT` ended in error 9005 after 10 s and several elections:
normalizing runs in one step on the event loop. A document now has at most 500,000 values.

## Not fixed

With 16 shards of 20 MB each and `router_heap=128MB`, `SELECT *` got error 1104 after 4.9 s. The router
survived, but ran out of direct memory and reopened connections to the shards, since it receives all
parts at once. A fix needs a byte limit in each shard's request, and a second attempt for the shards
that exceed their share. This was measured before the servers' result limit followed their heap. It was later
fixed in another way; see [large-results.md](large-results.md).
