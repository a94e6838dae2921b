# FLUSH TABLES blocked snapshots of a MEMORY table

Found by an independent tester (a model). The snapshot waited although both replicas had used the table since their restart.

**Cause.** Only the table cache showed a use.

**Fix.** The first use logs a truncation, which the snapshot looks for among the replica's own transactions.

**Left.** Once that is purged, only opening the table would tell, and that commits the errant GTID. The known issue
`flushed_memory_table_blocks_snapshots` now shows this case. Its script searched only the last 500 characters of the reader's errors, and was marked racy
for that; it now searches all, and is not.

**Test.** `MysqlSnapshotTest.memoryTableThatWasUsedAfterARestartIsReadAfterAFlush`. **Cost.** A search of up to 5 s where the snapshot was refused.
