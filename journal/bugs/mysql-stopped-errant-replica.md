# STOP REPLICA on a writable replica stopped the shard

Found by an independent tester (a model). The replica had one old errant transaction, and the shard stopped with "two primaries".

**Cause.** A writable server without a receiver counted as a primary if it had any transaction that the primary lacked.

**Fix.** The leader logs which transactions of its own a server had while it replicated. Only a further one makes it a second primary. A transaction that no
leader saw before the receiver stopped still counts, since it looks like a promotion during an outage.

**Test.** `MysqlForkTest.stoppedReplicaIsASecondPrimaryOnlyAfterAnotherWrite`. **Cost.** One GTID set for each such server in the record `mysql/servers`.
