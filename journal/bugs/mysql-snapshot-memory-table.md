# A snapshot made a replica commit an errant GTID

Found by an independent tester (a model). It read a `MEMORY` table on a restarted replica, and had no rows.

**Cause.** The first session that opens such a table after a restart makes MySQL log its truncation.

**Fix.** A replica is not used if the table is older than its start and not in its table cache.

That caused `mysql-flushed-memory-table.md`.

**Test.** `MysqlSnapshotTest.memoryTableIsNotReadFromARestartedReplica`. **Cost.** If both replicas have restarted, the snapshot waits and logs the
table.
