# A swap that is unfinished at an upgrade

**Problem.** A shard that had evicted changes started its [table lineages](stored-table-lineage.md) empty at the upgrade. If only some shards had run a swap, a read of all of them mixed both tables.

| Option | Result |
|---|---|
| Refuse every table of such a shard until it is confirmed | Right, but stops all reads of several shards after the upgrade of any cluster with daily DDL. |
| Replay the remaining changes, and compare first names | Shards evict at different changes, so after daily swaps the parity differs: a finished swap is refused, and an unfinished one can pass. |
| Compare the order of the two table ids | `TRUNCATE` and a reload renew an id on one shard, and tables can be created in any order. |
| Replay, and compare the rollouts of the last renames where first names are not comparable | Chosen. |

The replay reads the timeline, and before it the rollout archive, which keeps the changes of an unfinished rollout whatever is evicted. I had first overlooked that source.
If the first recorded rename of the two tables is later than both shards' oldest changes, both replays cover the same swaps, and the usual comparison applies.
Otherwise the last eight renames must be of the same rollouts, as far back as both shards have them. Anything else gets 9001, which names the statement that confirms the table.

The bound is the time of the oldest remaining change, not of the last evicted one: another shard runs an evicted swap minutes later than this one, and would seem to have one more.
The alignment at the end of an upgraded rollout is deleted. It is no longer needed, and would have hidden a conflict.

**Cost.** Up to eight rollout hashes for each renamed table. A finished swap is refused until it is confirmed if only some shards have evicted the last one, or if it is about that old and ran outside a rollout.

## What no fix can detect

Let shard 0 swap two tables of equal structure outside a rollout, let both be truncated and filled again on all shards, and let 0.4.1 evict these changes. In a second cluster, no shard swaps them.
The checkpoints of the two clusters can then be equal but for the rows, whose meaning Schemalog does not know. The first needs a refusal, and the second is every table of an old cluster.
Without the truncation, the table ids and version indexes are a hint, but no evidence: the cut-over of an online copy leaves the same.
So a swap that every shard has evicted or missed stays undetected, as it was in 0.4.1. `evicted_swap_mixes_rows.py` shows it.

**Tests.** `ShardLineagesTest`, `EvictedSwapUpgradeTest`.
