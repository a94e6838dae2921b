# Many shards on one replica set

## Problem

Fleets start with many small databases on few servers, as `orders_0` to `orders_63`. Everything assumed one database name, and one shard for each server: a shard of three servers took five binary log connections,
its own polls and a pool in each executor. MySQL's default allows 151 connections.

## The name

| Option | Result |
|---|---|
| The router removes the qualifier | `orders.id` can be a column of the table `orders`. Removing it wrongly can bind another column without an error. |
| The router's parser gives the positions | It reads only DML, and a merge sends one text to shards with different names. |
| **The executor replaces the name, by a scan of the tokens** | Covers every statement. A doubtful token counts as a database, and a wrong replacement is then an unknown column. |

Replies are translated as their packets arrive: column definitions, errors and warnings, and never rows. For `information_schema`, replacing the literal `'orders'` fails on a table of that name and on placeholders.
So each table becomes a derived table that maps its `*_SCHEMA` columns and selects the shard's rows, which keeps MySQL's index. Its columns are read from the server, since they differ between releases.

## Connections

One pool for each event loop and server. A connection changes its database once half of the pool is open, and keeps its pins, since MySQL runs a prepared statement in the database where it was prepared.
Nothing is pipelined behind `USE`: after a failure, the next statement would run in another shard.

## The binary log

| Option | Result |
|---|---|
| One reader that translates for all shards | One shard's stop, lag or verification would hold the others, and each resumes from its own GTID set. |
| **One connection, and a cursor for each reader** | Readers keep their logic. One that delays the others for a second continues on another connection, also inside an event, and joins again later. |

Each shard must still record the others' GTIDs, so consecutive transactions without an effect share one log entry. Readers wake at most every 10 ms. Neither was measured by itself.
Every shard still parses and compares every transaction, so that cost grows with shards times writes.

## Attaching

`benchmarks/mysql/attach.py`: 5,000 tables a shard, two MySQL servers, three packed processes, all on 6 cores of a machine with a load average of 80 to 130. Creating the 320,000 tables took 15 minutes.
Times include the processes' start.

| Shards | Attached after, s | Servers' CPU, s | Live heap, MB | Most connections on the primary | Of them for the binary log, once steady | Cores at 200 writes/s, cold |
|---|---|---|---|---|---|---|
| 4 | 54 (earlier runs: 46, 31) | 68 | 64 | 18 | 3 | 1.6 |
| 16 | 98 (81, 84) | 130 | 133 | 28 | 3 | 1.6 |
| 64 | 525 | 433 | 401 | 44 | 3 | 2.7 |

CPU time and memory grow more slowly than the shards. The elapsed time of 64 is 5.4 times that of 16; tests ran on the same cores during that run, and two shards were read twice. Nearly all of it is `SHOW CREATE TABLE` in one `mysqld`.

What failed first:

- **No shard followed at all.** The evidence that an `ALTER TABLE` copied nothing reads `innodb_tables`, which opens every table of the server: over 100 s here, for each shard and connection.
  The first fix estimated the server's size from the shards in the file, and failed with 4 of 64 databases attached. It now counts the server's tables.
- **64 shards at once** took 77 connections, and none had finished after the 5 minutes of `cluster up`. Each process now reads two at a time, and the command waits while shards keep finishing.
- **Finished readings were discarded** whenever the loaded primary missed a poll's 3 s. They now count if the server has not restarted.
