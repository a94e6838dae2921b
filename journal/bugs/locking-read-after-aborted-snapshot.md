# A locking read after an aborted snapshot ended the primary

**Found by** an independent tester (a model). 0.4.0 did not have it.

**Symptom.** A transaction scanned over 4,096 rows of a secondary index, lost its snapshot to the memory budget, and ran `SELECT ... FOR UPDATE`. The primary exited.

**Cause.** Recording the locked rows looks them up in the snapshot. That ran outside the statement's error handling, so error 9004 reached the event loop.

**Fix.** It runs inside, before any lock is taken. The transaction is rolled back with 9004.

**Test.** `LargeReadConflictTest.lockingReadAfterAnAbortedSnapshotRollsBackOnlyItsTransaction`.

**Cost.** None: the same work runs earlier.
