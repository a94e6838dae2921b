# Events had the time of saving

Found by an independent tester (a model). After an outage, `source.ts_ms` was late by its length.

**Cause.** A record had one time, by which checkpoints identify its entry.

**Fix.** Stream record 80 adds the commit time, and events have both. A reader of 0.4.0 gets the records without it. Replacing the time would have
made 0.4.0 refuse checkpoints as foreign.

**Test.** `MysqlTimeTest.eventsHaveCommitTimesAndRemainResumePoints`. **Cost.** About 20 bytes for each record. Batches of MySQL for a reader of 0.4.0
are encoded again, and not compressed.
