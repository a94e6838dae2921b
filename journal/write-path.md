# The write path

## Problem

Writes need complete row images for the streams, exactly-once retries across failovers, and progress on
a hot row, all on one event loop. A commit takes a sync and a round trip, about 2 ms between machines.

## Where a write executes

| Option | Outcome |
|---|---|
| Log the statement, execute it on apply | Three executions; the log has no images to stream; failed statements cost a sync. Not built. |
| Lock the row until the commit | One write per commit on a hot row: about 500/s at 2 ms. Not built. |
| Write to the tree at once, and read from an older root | Stepping down must restore that root, which would also undo index builds and reclamation. Not built. |
| **An overlay of logged, unapplied writes** | Chosen. In `WritePathTest`, 100 increments of one row are in the log before the first commits. The overlay is a persistent map, so a statement that runs in slices keeps its view. |

A transaction releases its locks when its commit is logged, not when it is applied: the next owner reads
the overlay and is logged later, so it cannot commit alone. Waiters run in order, inside the release, until
one takes the lock. Waking all of them costs a run per waiter per commit, and waking them in a later task
lets new arrivals overtake them.

## Remembering results is not enough

Only logged writes are remembered. Suppose attempt 1 is delayed in a socket, attempt 2 fails with a
duplicate key, and the client is told "no effect". The duplicate is deleted; attempt 1 arrives and applies.
Logging failures would close this at the price of a sync for each. Instead an attempt names its term and runs
only in it, and within a term a session's newer connection closes its older one. Both cost one comparison.

The same rule lets a new primary answer a resent `COMMIT` with a definite rollback: if its log lacks the
request id, no attempt can enter any log later.

## Lost updates: a wrong guess

Plain reads use a snapshot, and a write to a row that changed since such a read is rolled back. The first
version checked the rows that a statement *changed*. Its first test failed: two transactions read 0 and both
wrote 1, so the second `UPDATE` matched the row, changed nothing, and succeeded. That is the usual form of a
lost update. The check now covers every matched row.

## Validation and concurrent writes

Holding a table's writes for a whole validation is simple, but takes seconds at a million rows. Instead the scan
keeps a cursor; an applied write behind it is checked at once, and one ahead of it is left to the scan. Writes are
held only at the end, until those already logged are applied and checked. Checking writes ahead of the cursor too
would be wrong: their before images were never validated, so repairing a bad row would fail the change.

Checkpoints store rows in the current definition. That costs a conversion on the background thread, and means that
neither the history nor a checkpoint has to keep the versions that old rows were written in.

## A defect that only random histories found

An update that leaves an index key alone skips that index. While a replica moves rows to a new primary key, an
update of a row that has not moved yet supersedes the move, so neither of the two wrote the row's index entry, and
index reads on that replica missed it. `RandomHistoryTest` found it, having passed its first run of 12 histories; `SchemaChangeTest` has
the case now.
