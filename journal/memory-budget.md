# The memory budget

## Problem

Only `INSERT` was checked against half of the heap. Legal statements ended servers in four ways, each reproduced with real
processes on release 0.2.0:

| Cause | Example |
|---|---|
| A row is converted when it is read, so a long default costs nothing until something stores it | A million rows and a default of 1,100 characters: 150 MB in memory, a checkpoint of 1,083 MB that no server could load. With a change of the primary key, all three servers ran out of memory, and again on each replay. |
| Growth other than `INSERT` | `UPDATE`, an added index |
| Limits for each statement or connection, with no total | 64 clients reading 30 MB each |
| Snapshots retain replaced rows | Three read transactions on a heap under a third full |

Servers can share a process, so the JVM's own usage cannot decide whose request fails.

## Design

`MemoryLimits` divides `server_heap` into fixed shares. One pool that every use could borrow from was rejected on paper: a replica must apply
what the primary logged, and cannot take memory back from a result that is already computed. Only snapshots borrow
unused storage, because they can be aborted.

**A row counts at its size in the current definition.** The alternative was to keep stored formats in checkpoints, which would allow a long
default on a large table. It needs a new checkpoint format, pruned definitions inside it, and still a check on every later update and
rekeying. Counting the larger size makes all of those fit by construction, and costs one refusal that MySQL would not give.

**The count is an upper bound, made exact on demand.** An added column is rows times fill size, with no scan. A dropped column is
not deducted. Before it refuses anything, `StorageBudget` finishes reclamations, builds and a compaction of the tables
that changed, and tries again. A rollout on a shard with free memory therefore does no extra work on rows.

**Only the primary measures a type change**, in the scan that validates it. A bound from the types was worked out first: text to JSON or to
another character set can grow several times, so every new primary would have held all writes behind a scan. Logging the
measurement would have changed the entry format. Instead a server that has an unmeasured table admits a margin of 1/32 of the heap, and
measures in the background once half of that is used.

**Snapshots are charged exactly** (`SnapshotLedger`), from the generation in which each node and value was created, as ZFS does with its dead lists.
Counting every replaced byte since the oldest snapshot is simpler, but short transactions would then abort a long stream snapshot that
retains almost nothing. The price is an array of 32 longs in each leaf that is written while a snapshot is open.

An aborted snapshot only loses its root. It still stops writes in place until its owner closes it, since another thread may be
in the middle of a read. A checkpoint's snapshot cannot be aborted, so applying waits for it instead.

## Found on the way

- A restarted server holds no dropped columns, and its peers do. As the primary it would have filled the space that they still use. A server
  that is over the limit now compacts before it applies.
- A lagging replica read a peer's checkpoint beside its own rows: twice the limit. It now discards its rows first if both do not fit.
- Tree nodes were never merged, so deleting most rows freed far less than was counted.
- Sixty indexes on one long column multiply a statement's writes, which the limit on row images did not see. The first version refused that with the
  retryable 9004, because the statement's own request counted as another's memory. A test expected 9008 and caught it.
- The seeded test of extreme statements passed at once, but hardly ever filled the shard. With 43% of a 64 MB heap in a ballast table it ended the primary twice:
  in the normalization of a JSON document, whose buffers are now charged, and in the decoding of a 3.7 MB string. The heap dump of the second showed
  the accounting to be right (29.2 MB of rows) and the unbudgeted quarter to be wrong: an idle process keeps about 8 MB, half of that quarter. The process now
  gets 16 MB beyond its servers' budgets.
- A write is admitted for the indexes that its table has, but also fills those that a pending change is validating: 95 MB in a store of 16 MB. The change now
  fails instead. Comparing only the stored bytes with the limit was not enough, since the rest of the write was still to come.

## Shards that 0.2.0 left unable to start

Produced with that release at the default heap, then opened with this one; one run each on a busy machine.

| State | Same `server_heap` | Result |
|---|---|---|
| 300,000 rows, a default of 4,000 characters, a new primary key | Starts, because a rekeying now moves rows as they are stored | Serving after 2.2 s |
| A million rows and the checkpoint of 1,083 MB | Logs what to do, then runs out of memory | With 2 GB, serving after 8.3 s |

Both had all their rows, refused an `INSERT`, and accepted it after the column was dropped.

## Found in review

- A primary with 64 MB ended although its reachable data was 48 MB. The dump held 30 MB of unreachable `CONCAT` results, just after
  four full collections. They were the aggregates of about eight statements that had failed on the worker thread before they were charged, and
  waited for the loop to discard them. The worker now starts a step only after the loop has handled the last.
- The first guess for that exit was the leaf under a stalled scan, which an aborted snapshot did not free. It was a leak, but not this one.
- Changes that free memory were never refused, but each dropped column of a wide table adds a whole definition to the history, and a
  `DROP TABLE` its comments. They now have a bounded reserve; a `DROP TABLE` of ordinary length is exempt.
  So is a `TRUNCATE`, since the random test met its refusal after 21 minutes. One of an unused table is skipped instead, because it could repeat without end.
- The rollout archive, remembered results, readers' filters and their snapshots' table lists were not charged. One filter can take 6.5 MB.
