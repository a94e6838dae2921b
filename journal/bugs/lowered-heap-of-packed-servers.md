# Packed servers ran out of memory after server_heap was lowered

Found by an independent tester (a model).

**Symptom.** They ended with `OutOfMemoryError` as they started.

**Cause.** Each compared only its own rows with the heap that all share.

**Fix.** Once a server of the process exceeds its limit, all check the used heap as they load. If less than a sixteenth is free after a collection, the process exits with the message that names `server_heap`.

**Rejected.** Checking for an eighth, and after every entry: a tester (a model) saw that halt processes that served and were deleting rows. Adding up the servers' estimates, which assume compressed references and are up to a third too low under ZGC.

**Test.** `HeapGuardTest`, `OvercommittedShardTest.packedServersWhoseRowsTogetherExceedTheHeapNameTheSetting`.

**Cost.** Such a process can wait for full collections while its heap is nearly full.
