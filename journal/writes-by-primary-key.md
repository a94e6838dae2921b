# Writes by primary key in the default transaction mode

## Problem

An ORM saves and deletes a row by its `id`, without the sharding column. That got 9006 unless the cluster ran in the mode `multi`, which also
allows every other write whose commit can be partial. So Django, Active Record and SQLAlchemy needed that mode for writes that change one row.

## Options

| Option | Result |
|---|---|
| Run the write on all shards, and undo it if two have matched rows | Not built. The other shards keep gap locks until the commit, for a new id up to the end of the index. Two transactions that insert and then update would deadlock across shards, which the default mode otherwise excludes. |
| Search the shards without locks, and run the write on the one that has the row | Chosen. The transaction and its commit stay on one shard, and the searches run at once. |
| Do so for every `UPDATE` and `DELETE` | Not built. A statement would pass on a test database and fail in production. |

The search runs outside the transaction: inside, it would read the snapshot and miss a row that MySQL's `UPDATE` sees. It skips the shard on which
the transaction has written. The price is the gap lock on the other shards, as under `READ COMMITTED`.

`SET c = ... WHERE c IS NULL` is searched too. Django and Active Record send it before every `NOT NULL`, and it usually matches nothing.

Medians in ms of two runs of 300 with one client, on two shards, at a load of about 100 on 32 cores:

| `UPDATE` | With the sharding column | By `id` alone |
|---|---|---|
| One row | 4.6, 2.7 | 4.7, 8.8 |
| 1,000 rows | 37, 32 | 57, 40 |

## What still needs `multi`

A write to a reference table, an `INSERT` for several shards, and a data migration that changes rows on several shards. None can be atomic without XA,
and the default promises that every commit is. The framework scripts therefore run in both modes, and in the default one split these three by shard.

## What failed

The test of metadata queries on a locked table found that all statements without guarded tables shared one queue. One blocked `SHOW CREATE TABLE`
made `SELECT 1` wait for `query_timeout`. Each `SHOW` or `DESCRIBE` text now has its own queue.
