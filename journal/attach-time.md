# The time of attaching

## Problem

[Attaching](shard-databases.md#attaching) 4, 16 and 64 shards of 5,000 tables took 54, 98 and 525 s, and 68, 130 and 433 s of the servers' CPU. The last time looked superlinear, and 6 s of CPU a shard looked large.
All figures here are from five cores of a machine with a load average of 60 to 150, and from MySQL 8.4.2 with one replica.

## Where the time goes

A profile of 8 shards in three packed processes, 77 s of CPU in all:

| Part | CPU | Grows with |
|---|---|---|
| The JIT compilers | 25 s, and probably most of 13 s in unnamed JVM threads | Processes |
| Parsing the definitions | 10 s | Shards |
| The JDBC driver and the rest of the reading | 5 s | Shards |
| Event loops, over half of it for applying the entry on three members | 10 s | Shards |
| Garbage collection | 6 s | Shards |
| `mysqld`, outside those 77 s: `SHOW CREATE TABLE` | 6.6 s a shard, 1.3 ms a table | Shards |

So a further shard costs Schemalog about 4 s and MySQL 6.6 s. That predicts 680 s of CPU for 64 shards, and the 525 s of waiting were a shortage of cores. The limit is MySQL's: it loads each table from its dictionary, and a buffer pool of 2 GB only gave 5.7 s.

## What grew faster than the shards

Each shard read `innodb_tables` before it followed, at every start and failover, and again after DDL once a minute. That opens all tables of the server, so the cost is shards times all tables, up to the cap of 200,000.

**Wrong assumption:** [it took 50 ms for 5,000 tables](unlogged-rows.md). On a restarted server with 40,000 it took 44 and 46 s, or 1.1 ms a table. `MAX_EXECUTION_TIME(2000)` gave its error only after 41 s.
The connection's timeout is 60 s, so a busy server within the cap could fail every attempt, and the shard would not follow.

| Option | Result |
|---|---|
| A lower cap | Not built. It loses the evidence, and 5,000 tables would still pause a shard for seconds. |
| One reading for all shards of a process | Not built. It helps no server with one shard. |
| **On a server with over 1,000 tables, read in the background** | A statement that runs during a reading never had evidence from it, so the pause proved nothing. A process reads each server once at a time. |

A statement that needs the evidence, or creates a column that will, still waits for a reading. One that times out while the server answers now counts as no evidence.

| Time until all shards follow after a restart | Before | After |
|---|---|---|
| 1 shard, 5,000 tables on the server; three alternating runs | 10.3, 9.8, 10.2 s | 8.6, 8.8, 8.6 s |
| 1 shard, 40,000 tables; one run | 183 s | 9.9 s |
| 4 shards, 40,000 tables; one run | 51 s | 12.8 s |
| 8 shards, 40,000 tables, which is beyond the cap; one run | 13.9 s | 9.3 s |

The last row has no reading on either side, so it shows the noise.

## Round trips

Definitions are now read 100 in a round trip. With a Python client on loopback, 5,000 took 6.7 and 6.6 s instead of 8.6 and 8.1 s.
The whole attaching of one shard did not change measurably: 17.2, 17.9 and 19.4 s before, and 19.2, 17.1 and 16.8 s after. The gain is for a distant server, where DDL was blocked for 5,000 round trips; that was not measured.

A cache of parsed definitions would save 1.2 s for each further shard of a process. It was not built, since a definition also depends on the server's settings and the database's name.
