# LOAD DATA into another database stopped the shard

Found by an independent tester (a model). The session had `binlog_format=STATEMENT`.

**Cause.** The event with the file's bytes stopped the shard before the statement was read.

**Fix.** Those events are skipped, and the statement is judged like any other write in that format.

**Test.** `UnchangedRowsTest.loadInStatementFormatStopsOnlyForATrackedTable`. **Cost.** None.
