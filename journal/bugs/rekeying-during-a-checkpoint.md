# A primary-key change during a checkpoint blocked other tables' writes

**Found by** an independent tester (a model). 0.4.0 has it too.

**Symptom.** On a shard with 450 of 512 MB in one table, a write to another table waited 0.8 to 1.2 s, until the checkpoint ended.

**Cause.** A checkpoint retains the rows that a build replaces. Builds, compactions and validations paused at the same limit at which every log entry waits.

**Fix.** They pause earlier, and leave half of the snapshots' budget to writes. They do so only during a checkpoint, since a reader's snapshot may stay open indefinitely.

**Test.** `StorageBudgetTest.rekeyingDuringACheckpointLeavesRoomForOtherWrites`, which fails without the fix.

**Cost.** On a nearly full shard, maintenance and the statements that wait for it wait for a checkpoint more often.
