# Repairs, and reverts of rollouts of 0.4.0, omitted `USING BTREE`

**Found by** a developer (a model), as the rest of `revert-omits-unrecorded-clauses.md`. **Cause.** No definition has such clauses, and neither case had an inspection.

**Fix.** A repair asks the MySQL primary of a shard of the majority, or `WrittenClauses` follows the statements of `--file`.
For a rollout of 0.4.0, `FormerClauses` does the same with the statements in the history, and takes from MySQL what the rollout has only renamed.

**Impossible.** Release 0.4.0 saved no text for the tables that it found at its start. Two such tables that differ only in `USING BTREE` give it the same records, and once its rollout has dropped
that index, MySQL has no trace either. The same holds for partitions, whose later changes are in no history. Refusing every revert that restores an index would be worse.
See the known issue `revert_of_old_rollout_omits_clause`.

**Tests.** `RepairFormsTest`, `RevertFormsTest.restoresClausesThatNoInspectionHasSaved`.

**Cost.** Not measured: one inspection for each table that differs between shards, two more parses of each statement of `--file`, and a pass over the history for each plan of such a revert.
