# A filter before the first start gave incomplete snapshots

Found by an independent tester (a model). The snapshot succeeded without the filtered rows.

**Cause.** All that a replica had executed before its first poll was trusted.

**Fix.** `PriorAuditor` compares those transactions on a thread of its own, and only snapshots wait for it. Treating them as unverified would have
delayed saving by the whole retained log. Only missing rows of existing tables count, since operators often skip DDL that they ran on each server.

**Left.** A purged transaction leaves no trace but the rows, and finding those needs a scan of the primary. Without an evident filter, only the last
million transactions of each origin are compared: weeks of binary log would delay each first snapshot by hours. See the known issue
`removed_filter_gives_incomplete_snapshot`.

**Tried** for purged transactions, as prototypes against MySQL 8.4:

- Metadata. A replica that had filtered an update and one that had filtered another database had equal GTID sets, files, filter counters and row counts.
- Checksums of each table on both servers. They took 0.17 s for 300,000 rows, on the primary too, and nearly every installation has purged files. Beside 785 writes a
  second, a complete replica differed in 12 of 20 comparisons: equal read views need a lock on the primary, or the privilege to stop an applier.

**Tests.** `MysqlReplicaTest.filterBeforeTheFirstStartIsDetected`, `earlierTransactionsInOtherFormatsNeedNoRebuild`.
**Cost.** The first snapshot waits once, also after the upgrade from 0.4.0. After 200,000 one-row transactions it took 2.0 s, and the next 1.1 s (one run).
