# A purge hid a promoted replica's filtered row

Found by an independent tester (a model). Readers kept a row that the new primary lacked.

**Cause.** `PromotionCheck` accepted every transaction that it could not compare again, also one that was recorded as filtered.

**Fix.** Such a transaction is a fork until a comparison, a rebuild or `cluster resync` clears it.

**Test.** `MysqlReplicaTest.promotedReplicaThatHasPurgedAFilteredRowIsAFork`. **Cost.** Promoting a replica that `status` says to rebuild stops the shard.
