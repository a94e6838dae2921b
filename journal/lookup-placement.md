# Placement by a lookup table

## Problem

A fleet that can move a tenant keeps its shard in a table. A statement that is routed by an outdated entry reads nothing, or writes a row that the move deletes.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| A cache, invalidated from the binary log | Stale for as long as the log trails. |
| Read the entry for each statement, without a lock | The move can finish between that read and the statement. |
| A cache, checked against the target shard's copy of a reference table | No extra hop, but only for reference tables, whose copies change one by one. |
| Read it `FOR SHARE`, and hold the lock to the end of the transaction | Chosen. The mover's own `UPDATE` then drains and blocks the key's statements. |

The lock is a branch of the client's transaction, so a tenant and its first rows can be inserted together. That branch is probed before the commit and released
after it. A failover of the lookup table's shard between that probe and the commit frees the lock early; only a whole move within that time could lose the write.

**Wrong guess:** that a current entry suffices. A `REPEATABLE READ` transaction whose snapshot of the new shard precedes the copy sees no rows there. Each
transaction therefore takes its snapshot of the lookup table before any other, and gets 9001 if an entry differs from it.

**Wrong guess:** that comparing the shard suffices. A key can move away and back, and the transaction's snapshot of its shard can fall in between. InnoDB shows no
row's version to SQL, so the entry needs a column that counts its moves.

## Statements on several shards

Between the copy and the deletion, two shards have a key's rows. That affects statements without a key, and also `key IN (1, 2)`, since every shard gets the whole text.
After the mover's commit nothing but the rows themselves shows that state, so the mover must record it.

| Option | Why not |
|---|---|
| Lock all entries, and delete the old rows before the commit | It reads the whole lookup table, and a mover that fails leaves the entry on a shard without rows. |
| Lock the range of entries that are marked as moving | `READ COMMITTED` takes no gap locks. |
| Detect a returned key from one counter for all keys too | During a long move, every transaction that uses two keys of one shard would fail. |
| One row that counts started and finished moves, read `FOR SHARE` | Chosen. A failed move leaves the counts unequal, so it causes refusals and no duplicates. |

A point read took 1.8 ms against 0.9 ms under `modulo`, and a write 7.0 against 4.9 ms (medians of one client, on a machine with a load of about 100 on 32 cores).

## A read's lock

**Wrong guess: that a read needs no check of its lock.** A write's commit probes the branch with the entry's lock, but a read only asked whether the router's connection had ended.
MySQL also ends that branch after a pause of 5 s, a restart or a failover. A key could then move, and 1 of 9,968 recorded reads found no row.
A read now probes the branch before its last rows go to the client, and keeps it from ending as idle meanwhile. That is one more round trip, which was not timed.
