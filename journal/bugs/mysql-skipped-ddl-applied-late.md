# A column that a replica added late lacked values in snapshots

Found by an independent tester (a model). The replicas skipped `ADD total`, applied a row without it, and then added it.

**Cause.** Only the current definitions were compared.

**Fix.** As in `mysql-errant-ddl-shifts-values.md`. Saving still continues, and promoting such a replica stops the shard as a fork.

**Test.** `MysqlDivergenceTest.rowThatPrecededASeparatelyAddedColumnIsDetected`. **Cost.** Not measured: the same comparison.
