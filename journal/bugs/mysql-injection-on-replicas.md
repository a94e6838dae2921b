# An empty transaction on the replicas stalled the shard

Found by an independent tester (a model). The promoted server had an errant `OPTIMIZE TABLE` under that GTID.

**Cause.** The comparison accepted an empty transaction only on the primary, and only for the replica's own.

**Fix.** `mysql-separately-applied-ddl.md` covers one on the replica. The statement may come from any server.

**Test.** `MysqlDivergenceTest.eitherServerMayHaveTheEmptyTransactionForMaintenance`. **Cost.** None.
