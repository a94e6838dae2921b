# Repairs whose match is ambiguous

**Problem.** `RepairModelTest` failed 7 of 40,000 seeds: with `--allow-breaking`, a repair dropped, narrowed or renamed the wrong column or table.

| Seeds | Cause | Now refused |
|---|---|---|
| 5130, 18411, 29313, 36435 | Shards had added a column, or created a table, separately, and got equal ids and lineages. | A repair that loses values, if a column that it drops or adds has had the name of one that stays. |
| 27197, 42542 | A column was matched with a later use of its name. | That match, if the repair renames the column or adds a renamed one. |
| 34436 | A column that one statement drops and adds keeps its lineage, so each repair dropped it again. | A repair with `--file` whose result the next one would change. |
| 34747 | An earlier repair had created the table in place of a dropped one. | Ruling out a match by a dropped table, unless a rollout created the candidate. |

| Version | Complete repairs in seeds 0 to 39,999 | Failing seeds |
|---|---|---|
| Before | 95,446 of 109,625 | 7 |
| The first rule without exemption, and the last two | 76,679 of 99,768 | 0 |
| Exempt: the first column of a name, with its match's id, in a table of a common rollout; unless it narrows | 92,229 of 108,240 | 27197 |
| That exemption whatever the type, and the rule on generations | 93,064 of 108,682 | 0 |

The type was a wrong guess: 27197 narrows another column than the one that caused its refusal. Its cause is that a rename back removes a name from a lineage, which leaves only the generation as evidence.

**Unseen seeds.** Seeds 40,000 to 79,999 then had six failures, none of which discards a value. 42542 is fixed.

- In 65060, 66404 and 69656, two shards each run `ADD e INT`, one renames `e`, and the repair renames it on the other. The model gives each statement its own meaning. The shards' histories equal those of one migration that was run on each shard separately and has reached further on one, where that rename is right. So only refusing both would differ.
- In 73519, a shard with an evicted history has a table whose first name and generation equal those of a new table elsewhere, and the repair misses its rename. The model lacks the alignment that the earlier rollout would have made. This was not tried on a cluster.
- In 75783, the script leaves one difference without a `not repaired` comment. The next `schema diff` reports it.

**Confirmed names.** `ALTER TABLE t RENAME TO t` now outranks the history. Trusting every alignment was rejected: a rollout also aligns tables that differ by a missed cut-over, which is no conflict for routers, and the repair must still see that.

## Those five seeds, and two more

| Seeds | Cause | Now |
|---|---|---|
| 65060, 66404, 69656 | The model was wrong. Columns that two shards add to one table under one name have one origin, and routers merge them, as for a migration that is run on each shard. | The model accepts that rename, for the first addition of the name since the last common rollout. Its checks of lost values and hidden drift are unchanged. |
| 73519 | A new table has the first name and generation of a predecessor that a rename had named so. The missing alignment was only half of it: DDL outside a rollout has none. | A common rollout outranks the name. A table with an evicted creation is not matched by name while an unmatched table has had that name. |
| 75783 | The lineage of a renamed column was predicted as if later shards had already renamed their tables, which the script does afterwards. | It is predicted from the tables that have the name at that point of the script. |
| 88286 | Separately added columns had equal ids, so the exemption above let a repair shift values by one column and discard the last. | No exemption if the repair both drops and adds a column with a name of the one that stays. |
| 112336 | A shard dropped a table and created it with the statement that the others had used once. | Outside rollouts, creations are counted by name, not by statement. |

Seeds 0 to 119,999 then pass, with 277,920 complete repairs of 325,288 (85.4%, from 85.6% in the first 40,000). The last two seeds were found in the 40,000 that no earlier fix had seen,
so a further run may find one in 20,000: without a common rollout, equal ids and names are evidence, not proof.
