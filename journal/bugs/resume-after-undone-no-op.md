# A rollout could not finish after a failed audit of a shard that it had not changed

**Found by** an independent tester (a model).

**Symptom.** After the operator had repeated the undone change, each `resume` left the rollout `paused` and the shard `pending`.

**Cause.** `ShardMigration.recover` took all statements as completed, but a statement without an effect has no record, and so gave no position for the state `saved`.

**Fix.** Such a shard gets its current position, and is then audited again.

**Test.** `ConcurrentDdlTest.shardWithoutAnEffectIsSavedAgainAfterAFailedAudit`. **Cost.** One request for such a shard.
