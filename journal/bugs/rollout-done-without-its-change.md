# A rollout was done although a shard lacked the change

**Found by** an independent tester (a model). Other DDL dropped an added column while a rollout with `--duration 0s` waited for another shard, or
dropped an added foreign key and check on a canary. Both rollouts ended as `done`.

**Cause.** Unpaced rollouts skipped the audit, which also ignored constraints, the engine, the column order and most of an index. It compared only the
first and last version of a table, so it missed DDL between two statements, and statements that had had no effect.

**Fix.** Every rollout is audited. `TableEffect` collects each statement's own differences over the whole definition. A table's last statement, if it
had no effect, must still have none. The first version took a pruned statement for one without effect, which a planted defect of
`RolloutSimulationTest` showed. On MySQL the audit sees saved DDL only.

**Test.** `ConcurrentDdlTest` and `MysqlRolloutCheckTest`.

**Cost.** Two more requests to each shard at the end of a rollout or of DDL on all shards, and a third if a table is absent, named twice or changed by
others. Not measured.
