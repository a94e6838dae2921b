# A temporary MERGE table changes rows without events

Found by an independent tester (a model). Open, as the known issue `temporary_merge_table_changes_rows`.

**Cause.** In row format MySQL logs nothing of a temporary table. The script shows that `gtid_executed` stays the same, so no reader of the binary log
can detect the write.

**Tried.** Polling the member's `update_time` for a change without an event. After one logged insert into each, a table that had been updated through a temporary `MERGE`
table and one that had not had equal `SHOW TABLE STATUS` rows, so any write between two polls hides it.
