# A write got a retryable error, and was applied

**Found by** an independent tester (a model). 0.4.0 did not have it.

**Symptom.** A router's connection was reset while the primary staged a large `INSERT`. The client got 9002, which means "no effect", and the rows were stored.

**Cause.** The resent write was told that no attempt had been logged. That is final only if nothing from the old connection can be logged afterwards, but a statement
checked its connection between the steps of its execution, and not after staging its rows or after the worker's last step.

**Fix.** It checks in the event that logs it, as a commit does.

**Test.** `LargeStatementTest.writeIsNotLoggedAfterItsConnectionHasClosed`, which closes the connection after each possible number of loop iterations.

**Cost.** Such a write is executed again on the new connection.
