# A primary that could not apply entries kept its role

Suspected in an earlier review, and reproduced by a developer (a model).

**Symptom.** Only the checkpoint file of a nearly full primary hung. Every write got 9005, and no replica took over. In the simulator, a primary whose whole disk hung also kept its role after an earlier transfer had failed.

**Cause.** [The handover](hung-checkpoint-stalls-primary.md) required a hung sync of the log. A leader also never repeated a lost `TimeoutNow` by itself.

**Fix.** A leader also hands over if it applies no committed entry for six election timeouts during a checkpoint. That includes one that waits for other packed servers, which was not run. `TimeoutNow` is repeated after an election timeout.

**Test.** `SlowMemberTest.primaryHandsItsRoleOverIfAHungCheckpointKeepsItFromApplying` and `failedTransferDoesNotPreventTheHandoverAfterADiskHangs`.

**Cost.** A checkpoint that is merely slow enough to stop all writes for 9 s causes an election too. One more timer update in each step; not measured.
