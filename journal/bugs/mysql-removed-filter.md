# A removed filter of another database stalled the shard

Found by an independent tester (a model). A row written while both replicas ignored another database was never saved, and `status` gave no cause.

**Cause.** The leader distrusted every transaction executed under any filter, and did not report that.

**Fix.** Rows count once a filter that cannot drop them is removed. DDL does not, since MySQL filters it by the session's default database. `status`
names the unsaved transactions that a replica executed under a filter.

**Test.** `MysqlReplicaTest.removedFilterOfAnotherDatabaseBlocksOnlyDdl`. **Cost.** None expected; not measured.
