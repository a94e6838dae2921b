# A temporary MERGE table changes rows without events

Found by an independent tester (a model). Open, as the known issue `temporary_merge_table_changes_rows`.

**Cause.** In row format MySQL logs nothing of a temporary table. The script shows that `gtid_executed` stays the same, so no reader of the binary log
can detect the write.
