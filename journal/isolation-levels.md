# Isolation levels

## READ COMMITTED

It used to run as `REPEATABLE READ`, on the argument that a stronger level satisfies a weaker one. It
does not: programs take a lock and then read, and expect that read to see the previous owner's commit. One
that locked an account and summed its payouts got NULL instead of 100. Django uses this level by default.

Each `SELECT` now takes its own snapshot, and the lost-update check does not apply. `READ UNCOMMITTED`
runs the same way. It permits dirty reads and promises none, so refusing it would only have broken programs.

## The snapshot came too early

A new snapshot for each statement is not enough. A commit releases its locks when it is logged, so that a hot
row pipelines, and an `UPDATE` in a transaction is answered at once. The next owner's `SELECT` could thus take its
snapshot before the previous owner's commit was applied. The old code waited for that commit, but only after
reading. The first snapshot of a `REPEATABLE READ` transaction was taken the same way.

| Option | Outcome |
|---|---|
| Read the logged rows too, and wait afterwards | A kept snapshot would have to pin the overlay as well. Not built. |
| Release locks when the commit is applied | One replication round trip for each owner of a hot row. Not built. |
| **Wait first, then take the snapshot** | Kept. It is the same wait, moved. |

## Predicate locks

The manual said "no gap locks". Eight clients that each ran `SELECT ... FOR UPDATE` on an empty table and
inserted the number of rows that they saw all inserted 0. InnoDB prevents that at this level.

| Option | Outcome |
|---|---|
| Validate the condition at commit | A queue's `ORDER BY id LIMIT 1 FOR UPDATE`, or a range `DELETE`, could abort for ever under steady inserts. Not built. |
| Lock the scanned key ranges, as InnoDB does | A condition without an index would stop every write to the table, which no earlier release did. Not built. |
| **Lock the condition itself** | Kept. A writer waits only if its row would have been selected. |

A statement that finds every row that it names by a unique key takes no predicate, so the usual
transaction pays nothing, and an autocommit write pays one hash look-up. Evaluating predicates cannot be sliced,
because the check must hold in the event that takes the locks. It gets the work budget of one row, after
which the writer waits as if it had matched.
