# OPTIMIZE TABLE on a replica was a fork after its promotion

Found by an independent tester (a model). It needed a table with a date column.

**Cause.** The scan for zero dates changes the transaction's context, and any change of the context counted as an effect.

**Fix.** The scanned tables are left out of that comparison.

**Test.** `MysqlResumeTest.tableThatAPromotedReplicaHasOptimizedIsNoFork`. **Cost.** None.
