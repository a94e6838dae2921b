# A rollout deleted rows by reorganizing partitions

An independent tester (a model) found that `REORGANIZE PARTITION` passed the check and deleted the rows of an omitted `LIST` value, with no
refusal of readers, and that `CREATE TABLE ... PARTITION BY ... SELECT` ran although queries are refused.

The parser skipped everything after a partitioning keyword, and listed the operations that lose rows. It now reads `PARTITION BY` to its end,
and lists the operations that keep rows. Marking every reorganization would have refused readers at each monthly split of a `MAXVALUE`
partition. MySQL 8.4 refused five attempts to shrink a range (error 1520), so only `VALUES IN` counts.

Tests: `MysqlScriptAnalysisTest`, `UnloggedRowsTest`, `SeededRolloutTest`. Cost: partitions are not recorded, so a `LIST` reorganization that
keeps every value also needs `--allow-breaking`, and refuses readers.
