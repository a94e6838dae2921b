# A stored lineage for each table

**Problem.** A table's identity across shards was traced back through the timeline, which evicts changes. A swap of two tables whose creations were evicted mixed their rows in one result.
Every read also paid for the trace whenever its table had left a cache of 256: 12% of a server's CPU in a profile with many tables.

| Option | Result |
|---|---|
| The lineage in the table's definition, as for columns | Rejected: a rename would change the fingerprint, and equal tables would no longer share a definition. |
| A count of swaps for each name | Rejected: one extra reload on one shard sets the counts apart for ever. |
| A map beside the history, which each schema change updates and checkpoints store | Chosen. A read is one lookup, and followed shards get it from the same code. |

A generation now counts only the tables that exist, as a column's does, so it needs no history.

**Origins that differ before a swap.** After gh-ost on one shard, the same table has the origins `live` and `_live_gho`, and the old rule missed its swap. A first swap is now found by names alone: the other shard has no table that went between the two names.
Later swaps need equal origins, so a rollout aligns the tables that it renames.

**A wrong first design** of that alignment reset the lineage. Routers cache identities until a view changes, and an alignment changes none, so a cached identity matched nothing afterwards. An alignment now only adds: a key for the rollout, and the keys that the other shards had.

**Old data.** A timeline without evictions is replayed. Replaying the rest of an evicted one would be wrong: shards evict at different changes, so after daily swaps they would disagree on the parity and refuse a live table.
Such a shard starts anew, at a log entry, since its servers' checkpoints are at different positions. Against it, a complete shard's swap counts only if it is later than that entry.

**Left** at first: a swap that is unfinished at the upgrade of an evicted shard. [A later entry](swap-across-an-upgrade.md) replaces this handling of old data.

**Repeated swaps after an online copy.** Names alone show only a first swap, so a later one outside a rollout mixed rows, even if just one origin differed. A table whose first rename replaces another now stores that one's root key, and the keys are compared after the origins.
A swap in two statements starts like a cut-over, so the key is removed when the replaced table takes the copy's first name. If both shards have swapped tables that no key relates, the statement is refused.
Comparing the name under which each table entered the cycle was rejected: a copy between two swaps inverts it for ever.
