# A former binlog_format blocked all snapshots

Found by an independent tester (a model). It came with `mysql-filter-before-first-start.md`.

**Cause.** The replicas had logged as a statement what the primary logged as rows, which counted as missing rows.

**Fix.** Such a pair is equal if its commit times are.

**Test.** `MysqlDivergenceTest.earlierStatementThatThePrimaryLoggedAsRowsIsComplete`. **Cost.** None.
