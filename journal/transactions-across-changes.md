# Transactions across schema changes

## Problem

Any change of a table rolled back the open transactions that had used it, with error 9001. So adding a nullable
column caused client errors on every shard, although the manual promised none.

## Options

| Option | Why not, or why |
|---|---|
| Wait for open transactions, as MySQL's metadata lock does | New statements must queue behind the change or it starves, so one idle transaction stalls the table for up to 60 s. Not built. |
| Log the rows under their old version | Every replica and stream reader would have to convert them, and an entry's version would no longer be the one at its position. Not built. |
| Convert all open transactions when the change is applied | The work is proportional to all buffered rows, in one event of the loop. Not built. |
| Convert a transaction when it next needs the table, in slices | Chosen. The change itself only composes one converter for each affected transaction. |

## What else had to follow

- **Index entries.** A write set holds them, so it is rebuilt from the rows. The old set's charge pays for the new
  one, so a transaction that fitted the memory budget needs only its growth.
- **Snapshots.** A table forgets a row format, and can reuse its number, once no current row has it. An old snapshot
  is therefore decoded with the layout of its own time, and does not use indexes that were built since. Old layouts
  hang on a list that points only forward, so they live as long as the oldest snapshot and need no bookkeeping.
- **Predicate locks.** They treated any other definition as a match. That is safe, but two transactions that both
  lock before a change and write after it would deadlock. Conditions are now rebound by column id.
- **The lost-update check** compared stored bytes, which differ after a rewrite in a new format. It compares rows.

Dropped and renamed columns are carried too, since a contract step should fail no transaction that does not name them.
A new unique index is not: validation cannot see buffered rows. Nor are new primary key values, which the locks hold.

`CompatibleChangeTest` runs seeded transactions twice, with the changes before them and during them, and expects equal outcomes.
