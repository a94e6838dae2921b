# A revert could exchange the values of two columns, or corrupt the table

**Found by** seed 506 of `SeededRevertTest`, after which each read of the table crashed MySQL, even after a restart.

**Cause.** A defect of MySQL 8.4.2, in a table that has had an instant `ADD COLUMN`. If a column takes the name of another renamed one in a statement that runs in place without a rebuild, as beside
`ADD KEY` or for a referenced column, a swap exchanges the values silently, and a chain corrupts the table. A revert or repair merges harmless statements into such a one.

**Fix.** Both add `FORCE` if the statement may run that way. `RenameCheck` refuses such a statement of a rollout. The account cannot read whether a table has had an instant change, so each is taken to have had one.

A second tester (a model) found that the first version also rebuilt for an instant cut-over, and copied a table with a `FULLTEXT` index, which has no instant changes. `ReusedColumnNames` exempts both.

**Tests.** `RevertFormsTest.keepsTheValuesOfColumnsThatPassTheirNamesOn`, `RepairFormsTest`, and the seed. **Cost.** Not measured: such a revert or repair rebuilds the table; with a spatial index, writes wait.
