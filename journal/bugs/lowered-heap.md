# Servers ran out of memory after server_heap was lowered

Known from earlier releases; an independent tester (a model) wrote its script.

**Cause.** A stand-in holds its rows in memory, and loaded them until the heap was exhausted.

**Fix.** Such rows cannot be served, so the server now stops loading when an eighth of the heap (at least 20 MB) is left, and exits with a message that names the setting. Nothing is lost, as before.

**Cost.** A server whose rows took more than that, and that happened to start, now needs a larger heap.

**Test.** `OvercommittedShardTest.serverWhoseRowsExceedItsHeapNamesTheSetting`.
