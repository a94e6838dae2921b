# A slow scan for zero dates refused readers

Found by an independent tester (a model). After `OPTIMIZE TABLE`, a scan of over 45 s counted as a find.

**Cause.** The timeout did not depend on the table's size.

**Fix.** The scan may take as long as the statement, for which saving waits on a replica anyway.

**Left.** A table that stays locked for longer. A replica cannot stand in, since `old_alter_table` is not replicated, and waiting without a limit would
stall all tables. See the known issue `timed_out_date_scan_refuses_readers`.

**Test.** `UnchangedRowsTest.scanMayTakeAsLongAsItsStatement`. **Cost.** A longer read on the primary.
