# pending_seconds restarted with a new leader

Found by an independent tester (a model). With replicas 10 s behind, it fell from 10.1 to 0.8.

**Cause.** The age came only from the leader's own polls.

**Fix.** A transaction that precedes the connection, and that no usable replica has, counts from its commit time by the primary's clock.

**Test.** `MysqlTimeTest.pendingTimeContinuesWithANewLeader`. **Cost.** One query for each connection.
