# A purge hid an observed errant write

Found by an independent tester (a model). Snapshots included it once the primary had its GTID.

**Cause.** A transaction that could no longer be compared was trusted.

**Fix.** The leader reads errant transactions at once, and trusts the harmless ones. The purge of any other demands a rebuild.

**Test.** `MysqlDivergenceTest.errantWriteIsRememberedAfterItsPurge`. **Cost.** One read of the binary log for them.
