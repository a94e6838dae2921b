# Equal replicas needed a rebuild after a late ENUM label

Found by an independent tester (a model), after `mysql-errant-ddl-shifts-values.md`. That fix caused it.

**Cause.** Each row under a differing layout counted, whatever its values.

**Fix.** A column counts only if the checksums of its written values differ. A missing column equals NULL; any other value, or an event above 1 MiB, still counts.

**Test.** `MysqlDivergenceTest.rowsThatUseNoLateLabelOrColumnNeedNoRebuild`. **Cost.** As in `mysql-separate-conversion-truncates-text.md`.
