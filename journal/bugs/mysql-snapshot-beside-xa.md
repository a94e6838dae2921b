# No snapshot started while XA transactions overlapped

Found by an independent tester (a model). Every attempt timed out.

**Cause.** A prepared transaction keeps its metadata locks, so `LOCK TABLES` never succeeded.

**Fix.** While one is prepared, the read view opens without that lock. It is exact if `gtid_executed` is the same before and after, and no GTID is
owned.

**Left.** The applier must be idle for three round trips at some time. Beside 1 to 32 XA writers, snapshots took 2 to 7 s, so no failure is known.

**Test.** `MysqlSnapshotTest.snapshotStartsWhileAnXaTransactionIsPrepared`. **Cost.** One more query for each snapshot.
