# A replica listed under the wrong shard was accepted

Found by an independent tester (a model). A later failover stopped a healthy shard.

**Cause.** `cluster up` checked each server alone.

**Fix.** It refuses a server whose source is listed under another shard.

**Test.** `MysqlConfigurationTest.replicaListedUnderAnotherShardIsRefused`. **Cost.** None.
