# A revert skipped a resynchronized shard

**Found by** an independent tester (a model). `cluster resync --force` ran while a statement waited for MySQL's replicas. The rollout was `done`, and
its revert exited with 0 and left the change on that shard.

**Cause.** `BatchRun` took a statement that the log lacked for one without effect, and the revert took a shard with no recorded change for unchanged.

**Fix.** Such a statement fails its shard with an unknown outcome, as a repeated one already did. The status of the change says so too, which makes it
a conflict of the revert.

**Test.** `MysqlRolloutSafetyTest.statementThatAResynchronizationSkipsIsNeitherSavedNorReverted`.

**Cost.** That rollout must be undone with DDL. A revert on MySQL sends one more request to each shard.
