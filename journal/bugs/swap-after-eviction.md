# A swap went unnoticed once a table's creation was evicted

**Found by** a developer (a model), reading the code.

**Symptom.** After enough DDL to evict the oldest changes, a read of many shards mixed an old table with the new one that was being swapped in.

**Cause.** A table without a known creation had no identity.

**Fix.** It now has its oldest known name, and the latest time at which it can have been created. It conflicts with a table that another shard has exchanged for it, if that one is younger.

**Test.** `TableIdentityTest.newTableConflictsWithOneWhoseCreationIsEvicted`, and `swap_of_evicted_tables_mixes_rows --control`.

**Cost.** Two to seven more bytes in a result.

**A regression.** An independent tester (a model) showed that one rollout can create and swap a table on the canary before it creates it elsewhere. Once the canary had evicted that, equal shards got 9001.
Such tables now conflict with no evicted one (`evictedRolloutThatCreatedAndSwappedIsNoConflict`).

**A failed attempt.** Without the comparison of times, two old tables are covered too. But a shard that has evicted the swap then looks like one that has not run it, and the table is refused until all shards
have evicted it; `swapThatOneShardHasEvictedIsNoConflict` fails. An exact fix would store identities in checkpoints. The case of two old tables is a known issue.
