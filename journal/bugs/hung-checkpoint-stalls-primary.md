# One hung disk stopped a shard

**Found by** an independent tester (a model).

**Symptom.** Syncs hung on a nearly full primary during a checkpoint. After about 52,000 updated rows every write got 9005, and no replica took over.

**Cause.** A checkpoint's snapshot cannot be aborted, so the server stops applying entries when it retains too much. Heartbeats and commits continued.

**Fix.** A leader that neither syncs nor applies committed entries passes its role to a current follower, as a newly elected one with a backlog does.

**Test.** `SlowMemberTest.primaryHandsItsRoleOverIfAHungDiskKeepsItFromApplying`.

**Cost.** That election rolls back the open transactions. It needs a sync of three election timeouts.
