# Concurrent reads of a large value got 9004

**Found by** `ServerScenarioTest.concurrentReadsOfLargeValueAllSucceed`, which failed in three whole runs and passed in the others.

**Symptom.** Some of 30 concurrent reads of one 8 MB value got "Other statements hold the server's working memory".

**Cause.** A read checked its connection for congestion when it queued a step for the worker thread, and not when that step started. If about 18 reads arrived before the first had
finished, the worker built all their results, faster than the router read them.

**Fix.** `StatementWorker` repeats the check when the thread becomes free. A deferred step leaves the queue, so other routers' reads do not wait behind it.

**Test.** `CongestedReadTest` holds the worker until five reads are queued. Without the fix all five results are built for a connection that takes one.

**Cost.** One more check for each worker step. Lookups and ordinary scans do not use the worker.
