# A swap went unnoticed after 700 reloads

**Found by** an independent tester (a model).

**Symptom.** After 700 cycles of a swap and a `TRUNCATE`, a read of many shards mixed both tables during the next swap.

**Cause.** A table's origin was traced through at most 1,024 versions.

**Fix.** There is no limit. The result of a longer trace is kept, and the table's next trace ends there.

**Test.** `TableIdentityTest.swapIsDetectedAfterThousandsOfVersions`.

**Cost.** After a server's start, the first read of a table visits each of its versions on the event loop; not measured.
