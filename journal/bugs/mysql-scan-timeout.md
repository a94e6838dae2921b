# A slow scan for zero dates refused readers

Found by an independent tester (a model). After `OPTIMIZE TABLE`, a scan of over 45 s counted as a find.

**Cause.** The timeout did not depend on the table's size.

**Fix.** The scan may take as long as the statement, for which saving waits on a replica anyway.

If the table is locked on the primary for 1 s, a replica is scanned instead. It may not have copied the table, since `old_alter_table` is not replicated, so an invalid date there counts like a zero one.
Only if it has one, or no replica is complete, does the leader wait for the primary as before.

A second tester (a model) found that the first version waited 45 s for a blocked replica. The leader now alternates waits of 1 s; see `BlockedReplicaScanTest`.

**Test.** `UnchangedRowsTest.scanMayTakeAsLongAsItsStatement`, `MysqlLockedScanTest`. **Cost.** Not measured: a longer read on the primary, or one on a replica.
