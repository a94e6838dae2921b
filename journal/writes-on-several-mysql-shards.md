# Writes on several MySQL shards

## Problem

Stand-ins spread a write only in the transaction mode `multi`, and a failed part leaves the others applied (9007). On MySQL every part already runs in a
transaction, so more is cheap. Reference tables add a problem of their own: the copies must stay equal.

## Atomicity

| Option | Result |
|---|---|
| Autocommit parts, as on stand-ins | A duplicate key on one shard leaves rows on the others. |
| Parts in one transaction, behind a savepoint; commit at the end | Chosen. Only the commit can be partial. |
| XA | Needs a coordinator's log and recovery after failovers. Not built. |

**Wrong guess:** that the commit is then partial only in a short window. A router does not learn that a failover or the idle timeout has ended a branch, so every
later commit would have been partial, also after any part that ran for over 60 s. Routers now probe all branches before the first commit, at the cost of a round
trip, and keep idle branches alive during a statement.

The shards run their parts in ascending order. With all parts at once, two updates of one reference row can each win on one shard and wait for the lock timeout.
**Wrong guess:** that it is enough for the first shard to run alone. A tester's inserts into shards (0, 1) and (1, 0) deadlocked through a waiting `ALTER` on each, and
blocked the table for 60 s. Starting at the lowest shard still leaves (0, 1, 2) against (1, 2). Only a total order excludes a cycle; it costs a round trip for each shard.

## Equal copies

| Source of a difference | Treatment |
|---|---|
| Time | `SET timestamp` before each part, and `DEFAULT` after it. |
| Generated ids | The other shards get the statement with the first shard's ids. `SET insert_id` needs no rewriting, but a value that the statement does not use would stay on the pooled connection. |
| `IGNORE` or an upsert of several rows with generated ids | Refused: the reply does not say which rows took one. |
| `RAND()`, `UUID()`, `LIMIT`, other tables' rows | Refused. |

**Wrong guess:** that the first shard's row locks order all writes of a reference table. Under `READ COMMITTED` a tester's insert passed an `UPDATE` of all rows
between two shards, and the copies differed. A lock on the whole table would also need the first shard to commit last. Instead, without gap locks only statements
run for which equal row counts prove equal rows.

## Assigning the sharding column

Django's `save()` assigns every column and filters by `id` alone. The text cannot prove that no row moves, but the replies can: only the new value's shard may
report changed rows, or the statement is undone.

## Results

6,000 generated statements (seed 2) on three shards, as text and prepared and with savepoints, gave the row counts, errors and rows of one database.
No statement failed among Django's 418, Active Record's 329, SQLAlchemy's 49, sysbench's 980 and the order-entry workload's 2,080.

Medians in ms of one client, three shards, on a machine with a load of about 100 on 32 cores, before the probe and the total order:

| Statement | Several shards | One shard | Directly, unconfirmed |
|---|---|---|---|
| `INSERT` of 6 rows | 13.2 | 6.3 | 1.9 |
| 300 rows | 25.5 | 15.5 | 6.7 |
| 3,000 rows | 147 | 111 | 67 |
| `UPDATE` of a reference row | 11.6 | 4.9 | |
