# A rollout rounded values without --allow-breaking

**Found by** an independent tester (a model). `MODIFY price DECIMAL(12,2)` passed the check as a widening. Other DDL had made the column
`DECIMAL(14,4)`, during a pause or ahead of lagging MySQL replicas, so 1.2345 became 1.23.

**Cause.** The check ran once, at the start, and each step resolved the statement again without it. On MySQL, a statement that resolved to no change
expected no table version, and DDL that the replicas lacked was not seen at all.

**Fix.** `ShardMigration` repeats the check of each statement against the versions that the statement then expects. For MySQL, `MysqlPreconditions`
adds an expected version for every named table, and asks for the backup lock of reverts unless the statement can discard nothing. Releasing that lock
just before the statement was rejected: DDL that waits for it would run first.

**Test.** `ConcurrentDdlTest`, and `MysqlRolloutCheckTest` with stopped replicas.

**Cost.** On MySQL, other DDL on the server waits for the whole of such a statement, and each one waits for a replica first. Those statements need a
0.4.1 leader. A paused rollout of an earlier release meets today's rules when it resumes. Speed was not measured.
