# information_schema on an embedded engine

## Problem

Spring's `SimpleJdbcInsert` logs a failed metadata call and goes on with no columns, so it ran `INSERT ... () VALUES ()`. Hibernate, Django, Knex and Sequelize failed outright. MySQL's general log showed what they send: joins with `USING`, subqueries, `HAVING` without groups, `COLLATE`, and `CASE` expressions with dozens of branches. The router's own dialect has none of that, and should not grow it.

## Options

| Option | Outcome |
|---|---|
| Match each driver's known statements | Not built. It breaks with every driver release, and Spring hides the failure. |
| SQLite through JNI | Not built. Its loose typing is closer to MySQL's, but the jar is 14 MB of native code in the router's process, `LIKE` cannot follow a column's collation, and rows would be copied in after each schema change, which during a rollout is always. |
| H2 with loaded tables | Not built: the same copying, on the router's heap. |
| H2 with virtual tables | Chosen. 2.7 MB of Java; `VARCHAR` and `VARCHAR_IGNORECASE` give MySQL's two case rules; a cursor reads the immutable catalogs, so a schema change costs nothing. It uses H2's `VirtualTable` and `SessionLocal`, which are not a stable API, so an upgrade needs `MetadataServiceTest` and the differential test. |

The translator does not parse. It groups tokens by brackets, and writes each one again from a closed vocabulary, so H2 never sees the client's text. The engine's user has no rights, as a second barrier.

## Bounds

H2 has no memory limit for a query. A limit on allocated bytes alone would be sound, but Connector/J's `getColumns` calls `UPPER` dozens of times a row, nearly all of it garbage. A query is therefore cancelled when it has allocated much *and* the heap is 60% full. The price: a large query that follows a runaway one can be cancelled before the collector has caught up.

H2 checks for cancellation only between rows. `LIKE` (recursive backtracking), `REPLACE` and `CONCAT` (exponential when nested) and the last step of `GROUP_CONCAT` run within one row, so they are our own functions or count their input. `REGEXP`, `REPEAT` and exponents are refused.

## Wrong guesses

- `COLLATE` looked safe to refuse. Connector/J's `getColumns` has it, far into a statement that the first look at the log had truncated. Spring swallowed that error too, and the test showed it only as a missing value.
- H2 parses a derived table again from its own printed plan, where a virtual table has no schema. Every `SHOW INDEX` failed until `getSQL` was overridden.
- MySQL's `HAVING` without groups sees select aliases before columns, and `getTables` relies on it. H2 takes it for one group. It is rewritten into `WHERE` with the aliases expanded.

## While shards differ

Listing only the columns that all shards have, as `SELECT *` does, would hide a renamed column, and `SimpleJdbcInsert` would silently drop its value. The first shard's definition is one that exists, agrees with `SHOW CREATE TABLE`, and a statement built from it either works or gets 9001.

## Measured

5,000 tables of 15 columns on 2 shards, through Connector/J. One run, on 32 cores with a load average of 36 from other work.

| Call | Median |
|---|---|
| First query, which loads H2 | 298 ms (one sample) |
| `getPrimaryKeys` of one table | 13 ms |
| `getColumns` of one table by a pattern, which scans all 75,000 rows | 97 ms |
| `getTables`, 5,000 rows | 33 ms |
| `getColumns`, 75,000 rows | 860 ms |
| `COLUMNS` joined with itself and sorted | Cancelled for memory after 3.3 s; the next small query took 34 ms |

The router had loaded no H2 class before the first query.

## The engine moves to a child process

The bounds above did not hold. H2 plans before it reads a row, and planning checks no cancellation: 30 nested `UNION`s in parentheses passed the depth
limit, which counted only `(SELECT`, and `SELECT *,*,...` made rows of 600,000 values. Both ended the router, which exits on an `OutOfMemoryError`.
The prediction of a prepared query's labels had the same fault on the query loop itself, where each level of `SELECT *,*,...` multiplies them.

| Option | Outcome |
|---|---|
| More static limits | Not built. Each closes one known shape of a planner that we do not control. |
| Catching the `OutOfMemoryError` | Not built. Any thread of the router can be the one that gets it. |
| A child JVM with its own heap, killed at the timeout | Chosen. It holds by construction, and it replaced the watchdog, the cancellation checks and the accounting of `GROUP_CONCAT`. |

The child keeps a mirror of the tables, and each request carries only those that changed since its last one. Two children may run, so that a runaway query
delays no other. The cost is a JVM's start for the first query after an idle minute, and its memory meanwhile.

At first the wait in the queue counted towards the timeout. In an overload each query then started just before its deadline and ended a healthy engine, so the
two now have a timeout each. The router also kept each query's parsed nodes, which no budget charged: 100 prepared queries of 64 KB exhausted a heap of 128 MB.
It now keeps the text alone. A long query was also parsed a second time on the query loop, which 60 of them stalled for 15 s on a busy machine; the worker's result is now used.

`SHOW TABLES` sorted every name on the query loop, and filtered afterwards. It now filters first, and it runs on a thread, like `SHOW COLUMNS` and `SHOW CREATE TABLE`.
