# A replica skipped DROP and ADD of a column in two statements

Found by an independent tester (a model), from the code, and reproduced by a developer.

**Symptom.** Its snapshot had the dropped values. So did that of a replica with an extra column `d`, which had skipped `RENAME COLUMN c TO d, ADD c`.
An extra column alone gave correct rows.

**Cause.** Only a single statement with a `DROP` was distrusted (`mysql-skipped-column-replacement.md`).

**Fix.** If the replica has a name that a skipped statement removes, the source's log shows how that name returned. A rename passes, and so does an addition that the replica has logged.
Otherwise the replica needs a rebuild.

**Test.** `MysqlDivergenceTest.skippedReplacementOfAColumnInTwoStatementsIsDetected` and the next two.

**Cost.** A replica that ran such statements separately needs the rebuild too, as it does if the name returned only after a failover. The source's log is read up to the second statement.
