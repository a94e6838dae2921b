# Large rows from MySQL ended each server in turn

Found by an independent tester (a model). A snapshot of 20 MiB rows ran out of memory, a row above 64 MiB threw on the event loop, and a large row in
a compressed transaction ended every leader with a small heap.

**Cause.** Snapshots fetched 64 rows whatever their size, and a compressed event was allocated before anything looked at it.

**Fix.** One `RowLimit`, 46 MiB or 1/16 of the heap, applies before a row is loaded. The driver cannot limit what it reads, so the snapshot's query
has a condition that overflows in MySQL for a larger row. Rows are fetched singly. A member reads one row with large objects at a time, and each
snapshot reserves its largest row. A refusal that every server would repeat is the new message `SnapshotRefused`, so the reader ends instead of
retrying.

**Test.** `MysqlLargeValueTest.smallHeapSurvivesLargeRowsInEventsAndSnapshots`. **Cost.** A heap under 736 MiB has a lower limit. Concurrent snapshots
of tables with large objects share one lock; not measured. Readers of 0.4.0 still retry, and log the reason.
