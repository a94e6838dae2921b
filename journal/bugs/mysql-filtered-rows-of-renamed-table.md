# A rename hid rows that were filtered before the first start

Found by an independent tester (a model). The snapshot lacked them.

**Cause.** The comparison ignored a table whose name at that time no longer existed.

**Fix.** Incomplete tables are traced through later renames and drops.

**Test.** `MysqlDivergenceTest.earlierFilteredRowFollowsItsTable`. **Cost.** The comparison no longer ends at the first missing row.
