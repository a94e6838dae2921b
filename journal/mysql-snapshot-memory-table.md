# A snapshot made a replica commit an errant GTID

Found by an independent tester (a model). It read a `MEMORY` table on a restarted replica, and had no rows.

**Cause.** The first session that opens such a table after a restart makes MySQL log its truncation.

**Fix.** A replica is not used if the table is older than its start and not in its table cache.

**Left.** After `FLUSH TABLES`, a table that was used looks unused, so the snapshot waits until it is used again. MySQL reports the difference only by
opening the table, which is the harm. The errant GTID was worse, so the fix stays.

**Test.** `MysqlSnapshotTest.memoryTableIsNotReadFromARestartedReplica`. **Cost.** If both replicas have restarted, the snapshot waits and logs the
table.
