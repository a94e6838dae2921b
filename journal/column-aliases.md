# Column aliases

## Problem

During a paced rename neither name worked on every shard, and a multi-shard `SELECT *` was refused for the
whole rollout. The only safe procedure was to add a column, write both and copy the values.

## Options

| Option | Why not, or why |
|---|---|
| Routers rewrite names from the rollout's record in shard 0 | Queries would depend on shard 0, and a router with a stale record could apply a mapping to a name that has since been reused. The guard would not notice. Not built. |
| Resolve any former name in a column's lineage | Needs no new state, but the new name is unknown to a shard that is not renamed yet, and an old name could never be retired. Not built. |
| An alias in the column, logged like any change | The fingerprint covers it, so the guard, failover, restarts and pruning need nothing new. Chosen. |

Names are resolved when a plan is built, and plans refer to column ids, so a lagging replica runs either
name unchanged. The only per-query code that sees aliases is the comparison of names with the sharding column,
which reads one more null field. Its cost was not measured separately.

The alias is the first step of the rollout's script, which the driver runs on all shards before the paced
pass. As an ordinary step it has a change id, is fenced, and is undone by `revert`.

Metadata shows only the old name. Listing the alias as an invisible column would satisfy a validating ORM on
the new name, but an ORM that reflects the table and inserts every column would then name one column twice.
The running application matters more than the one about to be deployed.

## A wrong guess

`complete` first found its columns through the rollout's history, as `revert` does, and the rollout was exempt
from cleanup until then. A test renamed the table, ran 260 other statements and pruned. The table's rename was
gone from the history, so the alias was not found, its rollout was deleted, and nothing could remove it. Now the
alias names its rollout and `complete` asks each shard for its aliased tables. The exemption is gone too.

## Two faults in reverts

A `resume` between a revert's check and its creation changed shards that the revert did not list. The records
have one guard for each write, so creation cannot also compare the rollout's state. Instead the revert stores the
epoch that it checked, and its driver cancels the rollout by a compare-and-set on that epoch before it starts.
Listing every shard in every revert would also work, but the operator would not have seen those shards checked.

Reverting a widening rounded newer values. Refusing by type would forbid the usual case, an immediate revert
with no such value. So the shard's validation converts each value back and compares: once in the check, and
again atomically with the undo.
