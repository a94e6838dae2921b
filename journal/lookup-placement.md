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
transaction therefore takes its snapshot of the lookup table before any other, and gets 9001 if an entry differs from it. A key that moves away and back during
one transaction is not noticed.

A point read took 1.8 ms against 0.9 ms under `modulo`, and a write 7.0 against 4.9 ms (medians of one client, on a machine with a load of about 100 on 32 cores).
