# A filter between two polls gave incomplete snapshots

Found by a developer (a model). The leader polls every 0.5 s, and saw no filter that was set and removed in between.

**Cause.** A running applier at two polls was taken to have run throughout.

**Fix.** A filter changes only while the applier is stopped, so each poll reads `Com_replica_start`. The transactions around a new count are compared.
The count is logged, and a snapshot requires the logged one, so that it cannot precede the poll.

**Test.** `MysqlReplicaTest.filterBetweenTwoPollsIsDetected`. **Cost.** One query of 0.2 to 0.4 ms for each poll, on an idle server.
