# A cut-off snapshot blocked replicated DDL

Found by an independent tester (a model). With all Schemalog servers cut off, metadata locks stayed for an hour.

**Cause.** Only the leader killed a session whose lease had expired.

**Fix.** A third session waits inside MySQL in `KILL IF(GET_LOCK(lease, -1), id, 0)`. Short timeouts on the reading session would have failed slow
consumers.

**Test.** `MysqlSnapshotTest.ddlIsNotBlockedWhileAllServersArePaused`. **Cost.** One connection for each snapshot.
