# An index that a replica built separately stopped the shard as a fork

Found by an independent tester (a model). Release 0.4.0 followed it.

**Cause.** The empty transaction for the replica's errant GTID made that replica count as the primary's successor. Its history then lacked the skipped statement.

**Fix.** Only a transaction with an effect shows a successor. A promoted server may differ in DDL whose effect it shares with a server that has the saved transaction.
The leader logs that result, since after a failover no such server may be left.

**Test.** `MysqlDivergenceTest.replicaThatRepeatedSkippedDdlGivesSnapshotsAndIsNoFork`, `failoverDirectlyAfterSeparatelyAppliedDdlIsNoFork`.
 **Cost.** None: the added queries run only where the shard stopped.
