# A revert omitted `USING BTREE`, `COLUMN_FORMAT` and `RESTRICT`

**Found by** an independent tester (a model). By the same cause, a dropped table returned without its partitions and storage options.

**Cause.** The revert's statements come from the history, which has none of these.

**Fix.** The inspection at a rollout's start also reads these clauses from `SHOW CREATE TABLE`, for each shard. `UnrecordedClauses` adds them to the parts that the revert writes.
A table with `UNION` or `DATA DIRECTORY` needs more privileges than the account has, so its revert is refused with the statement. Recording the clauses in the history was
rejected: 0.4.0 cannot read such definitions, and equal shards would differ. Refusing every such revert was rejected too, since many dumps have `USING BTREE` on each index.

**Left.** For repairs and the rollouts of 0.4.0, see `repair-omits-unrecorded-clauses.md`. For a statement that changes only such a clause, see `revert-keeps-unrecorded-clause.md`.

A second tester (a model) found that the revert then failed halfway if the table's general tablespace had been dropped. The account cannot list tablespaces, so such a table is refused too.

**Tests.** `RevertFormsTest.restoresMysqlsOwnDefinition`, `MysqlInspectionTest.revertRestoresClausesThatTheHistoryOmits`.

**Cost.** The rollout's record grows by the names of each such part; equal text is stored once.
