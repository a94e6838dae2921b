# Repair by identity and history

`schema diff --repair` compared names. After a cancelled `RENAME TABLE` it created empty tables under both names, which hid rows and the
drift. It dropped the new column of a half-finished cut-over, undid paused rollouts, and printed definitions that differed from the
intended ones. The version that did so is in commit 7bfe812.

## Evidence of identity

| Question | Evidence | Rejected |
|---|---|---|
| Is this table that shard's table? | The first rollout statement that one of them went through is in the other's history | Table ids, which differ between shards. A new request for saved versions, which 0.3.0 servers cannot answer; the history's DDL text survives pruning and is enough. |
| Is this column that shard's column? | A lineage conflict between them, the same first name and the same id | The origin alone: a column that is dropped, added again and renamed has its predecessor's. |
| Which of a file's renames has the shard run? | The file's state that is closest to the shard, and the file's own ids from there | Comparing lineages with the file's. A cluster that was loaded from a dump has the result of an old swap and no record of it, and would be swapped back. |

Each statement is resolved as the shard will resolve it, and compared with the intended definition and with the other shards' results.
Whatever fails that, or has no evidence, is a `not repaired` comment. Partial repairs of a table were rejected, because they change what
the operator then has to reason about.

## What the model found

`RepairModelTest` gives each column the meaning of the statement that added it, over four table and five column names. Each of these
seemed right, and failed a seed:

| Seed | Wrong guess |
|---|---|
| 7 | Two tables with equal lists of former names are the same. Different renames can give equal lists. |
| 322 | Column ids mean something in two tables that only share their name. |
| 1152, 1320 | Equal names without a conflict are one column. Only a third shard's definition showed that one had been renamed into the name. |
| 1229 | A table is not the one that its shard has dropped. It can be the copy that an earlier repair created. |
| 2967, 5722 | Results that each equal the majority equal each other. Equivalence is not transitive, and a rename's lineage depends on the shards that the script has already changed. |
| 1323, 3745, 5508 | Equal `CREATE` statements on single shards identify a table. Two ways of counting them failed; now only rollouts justify a rename. |
| 6110 | One shard can stand for the majority. A column that it had added again hid a rename. |
| 8499 | A file's column renames apply to a table that the file has dropped and created again. |

The final code passes 10,000 seeds: of 25,136 repairs, 19,944 left nothing unrepaired, and they moved 33,057 columns and tables with no
value lost or renamed into another meaning. Planted faults that match tables, or columns, by name alone are both caught. Most refusals
are of table names that were reused on single shards, which the model does far more often than people do.

## Cost and limits

The command reads every shard's whole history, since a swap of two tables with equal definitions shows nowhere else. On 64 packed
shards of 5,000 tables, each with 10,000 changes, that took 4.8 s against 2.0 s for `schema diff` (one run, on a busy machine).

At first, a shard with exactly a file's final structure counted as having run all of it. That hid every unrun cut-over or swap that restores
the structure. Nothing distinguishes such a shard from one loaded from a later dump, so both are now refused unless they record the renames.
`schema diff` without `--repair` also called swapped tables equal, so it now pays for the histories when it finds no other difference.

Routers do not see such a swap as drift, since both catalogs have the same hash. That gives no wrong answer: the swap is a replacement in
the router's view, so a cached plan, a delayed replica and an open transaction never return the former table (`TableSwapTest`; the fault
harness swaps equal tables too). A read of many shards returns each shard's current table. Refusing it, as for swapped columns, was rejected:
a cut-over to a copy is the same statement, and must keep serving. The page would have to read every shard's history to show the swap.
