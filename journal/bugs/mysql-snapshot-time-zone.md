# A snapshot computed virtual columns in UTC

Found by an independent tester (a model). `DATE(timestamp_column)` differed from the table and the log.

**Cause.** MySQL computes a virtual column in the reading session, which used UTC.

**Fix.** The scan uses the server's global time zone, and converts `TIMESTAMP` values itself.

**Test.** `MysqlSnapshotTest.virtualColumnIsComputedInTheServerTimeZone`. **Cost.** An expression for each `TIMESTAMP` column; not measured.
