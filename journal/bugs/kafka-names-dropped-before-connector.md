# An upgraded connector failed at a name that it had never sent

Found by an independent tester (a model).

**Symptom.** After an upgrade from 0.4.0, `CREATE TABLE` failed the task if a table of that name had been dropped before the connector existed.

**Cause.** An offset of 0.4.0 got the removed names of the whole timeline.

**Fix.** `DescribeReader` carries the time in `start`. For a snapshot, the primary finds the reader's first record in its log. Earlier names are omitted.

**Test.** `OffsetMigrationTest.namesThatWereRemovedBeforeTheReadersStartAreOmitted`.

**Cost.** Not measured: the upgraded task waits, once for each shard, while the primary scans its log up to that record.

**Still open.** Once the log's first record of a reader is deleted, a connector that started later looks like one that was stopped meanwhile. Neither its offset nor the shard's state has its start, and
Connect gives a task no access to the topics. The refusal stays there, since the alternative is a silently wrong sink.
