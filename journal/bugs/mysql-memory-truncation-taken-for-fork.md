# An injected truncation of an empty MEMORY table was taken for a fork

Found by an independent tester (a model). A switchover to that replica stopped the shard; release 0.4.0 followed it.

**Cause.** The promoted server had a statement with an effect under a GTID that was saved as empty.

**Fix.** An implicit truncation is a fork only if another server has more rows. For a table outside the table cache, see `mysql-flushed-memory-truncation.md`.

**Test.** `MysqlDivergenceTest.injectedMemoryTruncationIsAForkOnlyIfItLostRows`. **Cost.** None: the queries run only where the shard stopped.
