# A waiting semi-synchronous commit was taken for a fork

Found by an independent tester (a model). The shard stopped after a change of leader.

**Cause.** Such a transaction reaches a replica, and is saved, before it is in the primary's `gtid_executed`.

**Fix.** The check also counts `gtid_owned`. The transaction is then compared as usual.

**Test.** `MysqlConfigurationTest.waitingSemiSynchronousCommitIsNoFork`. **Cost.** One query for each connection.
