# FLUSH TABLES blocked snapshots of a MEMORY table

Found by an independent tester (a model). The snapshot waited although both replicas had used the table since their restart.

**Cause.** Only the table cache showed a use.

**Fix.** The first use logs a truncation, which the snapshot looks for among the replica's own transactions.

If the replica has purged transactions of its own and the file of its start, that is inconclusive. Row counts then decide
(`mysql-memory-table-emptied-without-event.md`). A query of `information_schema.tables` gives them without committing the errant GTID, whereas `SHOW CREATE TABLE`,
`PREPARE`, `EXPLAIN`, `HANDLER` and a read-only transaction all committed it.

**Test.** `MysqlSnapshotTest.memoryTableThatWasUsedAfterARestartIsReadAfterAFlush`, `memoryTableIsReadAfterAFlushAndAPurge`.
**Cost.** A search of up to 5 s where the snapshot was refused. If it is inconclusive and the table was in fact unused, the replica never logs its truncation.
