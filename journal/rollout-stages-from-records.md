# Comparing a rollout's stages by what it recorded

**Problem.** The status page replayed a paused rollout's script on an unreached shard to predict a reached one, and `done` replayed single clauses. Neither knew reverts, aliases, dropped tables or clauses without effect, such as `MODIFY a INT AFTER id`.

**The page.** A shard's history has the definitions before and after each statement of the rollout. A reached shard is compared with those after, and an unreached one with the closest of them. Equal differences on both mean DDL on all shards, and are not reported.

**`done`.**

| Option | Result |
|---|---|
| Shards with equal tables before their steps must be equal afterwards | Rejected: a shard on which the rollout had no effect has no record, and a rollout that repairs drift starts from different tables. |
| All shards must be equal | Rejected: drift that predates the rollout would block it. |
| Shards for which the check found equal results must be equal | Chosen. Only that partition is stored, and only for the tables that have one. |

**Cost.** Unrelated DDL on a rollout's table, on some shards only, now fails the rollout until all have it. A revert is exempt, since it restores each shard's own tables.
