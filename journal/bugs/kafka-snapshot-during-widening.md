# A first snapshot of shards with different types

Found by an independent tester (a model).

**Symptom.** The JDBC sink rounded a `DECIMAL` whose scale differed between shards when the connector started.

**Cause.** Only statements in the stream were checked, and the widening preceded the snapshot.

**Fix.** Before a shard first sends a table, `ShardComparison` compares it with that of the lowest other shard, at that shard's offset, with the new request `ListTables`. A difference that a sink would round fails the task.
Comparing all pairs was rejected, since every task would need every shard. A change in the moment between the comparison and the snapshot is noticed only when another shard runs it.

**Test.** `ShardComparisonTest` and `DdlEffectsTest.labelThatASinkWouldReplaceFailsInAStatementAndBetweenShards`.

**Cost.** One list of fingerprints for each shard at the first start. A reference shard that is down delays it by 10 s.

**Later finds** of a tester (a model). A start during an outage skipped the comparison, since the reference's timeout ran, and was cached, while no shard answered. It now starts once the
shard itself answers, and is not cached (`ShardComparisonTest`). With a start time, the definitions at that time are compared (`ShardComparisonTest`).
Shards that add one column with different scales while the connector runs are [compared through their offsets](kafka-shards-add-different-types.md).
