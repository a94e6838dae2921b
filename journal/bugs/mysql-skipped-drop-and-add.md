# A replica skipped DROP and ADD of a column in two statements

Found by an independent tester (a model), from the code, and reproduced by a developer.

**Symptom.** Its snapshot had the dropped values. So did that of a replica with an extra column `d`, which had skipped `RENAME COLUMN c TO d, ADD c`.
An extra column alone gave correct rows.

**Cause.** Only a single statement with a `DROP` was distrusted (`mysql-skipped-column-replacement.md`).

**Fix.** If the replica has a name that a skipped statement drops, the source's log shows how that name returned. If by an addition that the replica has not logged, it needs a rebuild.

**Test.** `MysqlDivergenceTest.skippedReplacementOfAColumnInTwoStatementsIsDetected` and the next two.

**Cost.** A replica that ran such statements separately needs the rebuild too. The source's log is read up to the second statement.

**A fault of the first version,** found by an independent tester (a model). It also distrusted `RENAME` with `ADD`, and a name whose return it did not find, so a failover to a healthy replica stopped the shard. Both are undone.

**Still open.** The extra column, a skipped swap, and a skipped `ADD`, `DROP` and `RENAME` of a shadow column. A transaction that is skipped in advance, without a stop of the applier, is never compared; no fix was tried.
