# Snapshots included a former primary's unreplicated write

Found by an independent tester (a model). Its successor had an empty transaction under that GTID.

**Cause.** All that a server executed as the primary stayed trusted.

**Fix.** When the primary changes, its unsaved transactions become unverified.

**Test.** `MysqlDivergenceTest.unreplicatedWriteOfAFormerPrimaryIsDetected`. **Cost.** One comparison after a failover.
