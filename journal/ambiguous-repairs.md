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
