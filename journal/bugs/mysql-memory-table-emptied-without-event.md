# A snapshot lacked the rows of a MEMORY table

Found by a developer (a model). After a replica's restart and `SHOW TABLE STATUS`, its snapshot succeeded with no rows.

**Cause.** A query of statistics puts the table into the table cache, which counted as a use, and MySQL then never logs the truncation.

**Fix.** `MemoryTableCheck` refuses a restarted replica that has fewer rows than its source had both before and after the count. That also covers a logged
truncation whose GTID was injected. Under concurrent writes, a loss of fewer rows than those change can pass.

**Left.** On a restarted primary the same query suppresses the event for MySQL's replicas too, and no reader of the binary log can know. Opening the table
first would race with that query, and give a former primary an errant GTID. See the known issue `memory_table_is_emptied_without_event`.

**Test.** `MysqlSnapshotTest.memoryTableThatARestartHasEmptiedWithoutAnEventIsNotRead`.
**Cost.** Not measured: two constant-time counts on the source for each such table. The snapshot waits while the source is down. Like any query, a count makes a
restarted source log a truncation that is due.
