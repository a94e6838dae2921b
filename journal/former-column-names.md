# Keeping former column names

## Problem

With unequal column ids, `SELECT *` omitted `x` when one shard had run `DROP y, RENAME x TO y` and pruned it, while another
retained the `ADD x`. The same happened without pruning once the rename was 64 versions old, since a lineage covers only those.

The first test passed on the faulty code: `x` was an `INT` and `y` a `VARCHAR`, so the merge was refused for its types.

## Options

| Option | Outcome |
|---|---|
| Refuse unless the whole life of both columns is retained | Refuses every `ADD` on a table that once had a reverted drop. Not built. |
| Infer the order of events from ids and counters | Cannot work. Shard A has `y` = 5 and a retained `ADD x` = 7, and the pruned shard B has only `y` = 6. Either B restored `y` and awaits `x`, or A restored `x` and B renamed its `x` = 6. The states are equal. |
| Compare the time of the add with the other shard's pruning time | Makes an answer depend on clocks. Not built. |
| **Keep each live column's former names through pruning** | Kept. Only renamed columns cost anything. Fingerprints and messages are unchanged. |

A history with such names is written in format 2, and any other in format 1. Names that 0.1.0 has pruned are gone, so
`RenameCheck` still demands evidence of an add or a drop, and the fault remains for a rename that 0.1.0 pruned.

The cost: with unequal ids, adding a column under a name that a live column once had is refused during its rollout. Pruning
used to end that.

## Swapped names

Swapping two names on one shard omits nothing, so `SELECT *` merged two different columns under each name. Crossed ids alone
are no proof, because two adds by hand in different orders give them too. The router now asks for the lineages in that case,
and refuses if one side has renamed the column more often. A swap of columns whose ids all differ between the shards is still
merged by name: detecting it would add a round trip to every `SELECT *` after a reverted drop.
