# Column lineage

## Problem

Identity across shards was inferred from column ids and retained history ([merging-by-name.md](merging-by-name.md),
[former-column-names.md](former-column-names.md)). Each fix covered one example. End-to-end tests against 0.2.0 showed what was left:
a swap after a reverted drop merged two columns under one name, `DROP a, ADD a` beside `RENAME a TO b, ADD a` omitted `b`, a reused
name gave 1054 instead of 9001, and columns added in opposite orders were drift that no DDL cleared.

The evidence was in the wrong place. `ADD a, ADD b` and a swap gives the same fingerprint as `ADD b, ADD a`, so no router would
think of asking for history.

## Options

None but the last was built; they were rejected on counterexamples.

| Option | Outcome |
|---|---|
| A cluster-wide id, chosen by the router from its views | Depends on stale views and races, and a shard beside MySQL sees only its own log. |
| The first name alone | After `RENAME a TO b, ADD a`, two columns have it. A misspelt and then renamed column would never match. |
| A generation by rank among the live columns | Dropping `b` lowers the new `a`'s rank, and the normal last step of a migration looks like a conflict. |
| A counter for each name, kept by the table | Grows with every name ever used, and a scratch column on one shard puts the counters out of step for good. |
| Lineages derived from history when old data is opened | Replicas are pruned differently, so they would compute different fingerprints. |
| **Names with generations in each column, aligned by rollouts** | Chosen. No bytes for a column that was never renamed, and no round trip. |

No rule that is local to a shard can know what the operator meant. A shard that has `a` formerly `a_new` and a new `a_new`, beside
one that was created with both, equals a shard that is one rename ahead. So a rollout, which sees that all shards agree before it
starts, aligns their lineages, and `RENAME COLUMN a TO a` lets an operator say the same.

## What the model found

| Finding | Fix |
|---|---|
| A column that a revert had restored under a new id, and that was then renamed, counted as dropped: 1054. | A column with a conflict is not dropped. |
| Requiring equal lineages refused a column that had reached one name by two routes. | Compare origins. |
| 8 wrong answers in 10,000 seeds, all after an upgrade: a new column's id equalled an old column's id on another shard by chance, or a rename made before the upgrade left one shard's generations one lower. | Such a match does not shield a column from an unmatched old one, and generations after an old column count from its id. |
| Making `DROP a, ADD a` forget the old id fixed a rollout that spanned the upgrade, and made two such statements on different shards a permanent conflict. | Keep the id, and accept either id. |

Final run, 10,000 seeds: 1,810,665 answers, 367,011 required refusals, 12,996 needless ones, none wrong. In 692 of the 100,000 rounds
equal shards stayed in conflict until their names were confirmed. The model allows that only outside a rollout, and only after a misspelt
addition or an upgrade of shards that differed. That allowance was widened to an upgrade in the middle of a change, after two seeds
in which name reuse on single shards followed one.

## Columns that are the same by name alone

`DROP a` and a later `ADD a` start a new lineage. The model at first generated that only for a column that had never been renamed,
which hid two wrong answers. If the other shards' `a` had generation 1, `RENAME a TO b, ADD a` gave the new `a` that origin by chance, and
`SELECT *` omitted `b`. If it was formerly `z`, a rename back removed the only name that the two had in common.

| Option | Outcome |
|---|---|
| Keep dropped lineages for a later `ADD` | Not built. A scratch column on one shard puts them out of step, and the chance match returns. |
| `ADD` takes the other shards' lineage | Not built. A shard that is behind in a script would take that of a later column. |
| Refuse the rename | Not built. It would stop an operator from catching a shard up by hand. |
| **Align at the rename, from the router's views** | Chosen. A shard that is behind looks the same, so it can end with a higher generation than the others. That causes only refusals, and the next rollout aligns it. |

With the restriction lifted, seed 125 showed the second fault in rollouts too: a shard keeps its own lineage until its turn. An aligned
lineage now keeps the current name through a rename back. Rollouts also align column by column, since one extra column on one shard
had switched alignment off. 10,000 seeds: 1,829,801 answers, 367,982 required refusals, 15,001 needless ones, none wrong, and 820
confirmations. The model now also allows a confirmation after such an `ADD` or such an alignment.

A column that 0.2.0 renamed on one shard, while another dropped and added its old name, has the definitions of an ordinary drop.
Refusing all of those would refuse `SELECT *` during every drop of an old column. The router instead reads the two histories, once for each
pair of definitions. If the rename was pruned, nothing records it, and the column counts as dropped.

## Lagging replicas

`DECIMAL(6,2)` to `(6,1)` and back restores the fingerprint but not the values. A conversion count in the column would have been exact
for each column, but makes a reverted canary's fingerprint differ for good and is absent from old logs. Instead a conversion that is no
widening advances the index that already keeps reads off a replica with a replaced table. It needs no new bytes. The cost: until a replica
has applied such a change, it serves no column of that table.

## Needless refusals

`LineageModelTest` with 10,000 seeds gave no wrong answer in 2.2 million queries, over five constantly reused names. 0.7% were refused
although no column that they read had two names.
