# DDL on MySQL exhausted the servers' heap

Found by an independent tester (a model). Hundreds of large definitions within `log_retention` ended a shard's servers with `OutOfMemoryError`.

**Cause.** Only stand-in servers limited the history.

**Fix.** At the same limit, the shard stops before the next DDL other than `DROP TABLE`, and continues without a gap after pruning. Pruning early by
itself would have cost lagging readers their checkpoints.

**Test.** `MysqlConfigurationTest.fullHistoryStopsTheShardUntilItIsPruned`. **Cost.** A history above a quarter of `server_heap`, which may have fitted,
now stops the shard.
