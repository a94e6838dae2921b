# A waiting reader got commits before its start time

Found by an independent tester (a model). With lagging replicas, `--from TIME` for a future time gave events committed 6 s before it.

**Cause.** The reader skipped records by their time of saving.

**Fix.** It skips the leading records by their commit time. Later ones all pass, since commit times can decrease.

**Test.** `MysqlTimeTest.waitingReaderSkipsOnlyTheLeadingEarlierCommits`. **Cost.** None.
