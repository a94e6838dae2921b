# Reverts by identity

## Problem

A rollout stored the SQL that undid it when it started, and a revert replayed that SQL. Names move:
after `ADD draft` and a swap of `price` and `draft`, the revert dropped the prices and exited with 0.
The same held for swapped tables. `CHANGE COLUMN` restated a whole column, so undoing a default also
undid a later widening. And the SQL came from the check, not from what the shard then did, so a
`CREATE TABLE IF NOT EXISTS` that had done nothing was undone with a drop. `RolloutSafetyTest`
reproduces each on 0.2.0.

## Options

| Option | Why not, or why |
|---|---|
| Keep the SQL; require the table's version to be the rollout's | Safe, but any later change to the table, however unrelated, forbids the revert for good. Old rollouts have no versions stored. Not built. |
| Store each shard's table ids and definitions in the rollout's record | 256 shards by 5,000 tables in one record of shard 0, written by a driver that may die first. Not built. |
| Derive the undo from the shard's history | It is the only exact record of what took effect, and rollouts of earlier releases have it too. Chosen. |

The undo is a three-way merge of the definitions before the rollout, after it and now. Safety rests on
those three alone; later changes are needed only to name a conflict's cause, and to follow a table
through `TRUNCATE` and a column through a reverted drop. The result is an ordinary resolved change with
expected versions, so the existing precondition makes the check atomic with the undo.

Conflicts are per column, not per attribute: a default cannot be merged under another type, and
narrowing a column that now has another name is rarely what an operator means.

## Pruning

History is pruned by age, whereas the last 200 rollouts are revertible. And a history remembers only
1,024 pruned change ids: with 1,100 further changes, 0.2.0 repeated a swap that a dead driver had
saved. One mechanism serves both: at a prune, the shard moves rollouts' changes to an archive.

A bound by count would only move the limit, since a rollout can be paused indefinitely. The router that
deletes old rollouts therefore asks each shard what it has archived, and releases what no longer
exists. The original of an unfinished revert counts as existing: otherwise that revert would find
nothing to undo.

## One change or several

The net effect of `RENAME t TO old; CREATE t` would replace a table by a rename, which no statement
does, so neither the row store nor stream readers have ever seen such an entry. The undo is instead
drops, then alters and renames, then creations. Change ids derive from the reverted rollout and the
table id, so a second revert skips what a cancelled one has saved.

## Wrong guesses

- "What a later change dropped needs no undo." After `RENAME t TO old; CREATE t` and `DROP old`, the
  revert would have left neither table. That holds only for what the rollout added.
- "Undo statement by statement, and skip what is already as before." `RevertModelTest`, seed 384: a
  later change equal to an intermediate state of the rollout passed as already undone, and the next
  step overrode it. A rollout's consecutive statements are now merged as one.
- Seed 5996: indexes have no ids, so the drop of an index that the rollout had renamed looked like the
  drop of one that it had added, and the revert brought it back.

## Testing the blocking code

The rollout code is blocking, on virtual threads. Rewriting it as state machines would have made it
simulable, and much longer. It instead blocks only in `Scheduler` and `PrimaryCaller`, with a mutex
built on the former, and the test scheduler runs one thread at a time in simulated time. That explores
the orders of calls, timeouts and failures, but not data races between them. The simulation detects a
shard that ignores fences, one that prunes without the archive, and one that drops by name.
