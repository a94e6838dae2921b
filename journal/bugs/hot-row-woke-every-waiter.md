# A hot row's release woke every waiter

**Found by** an independent tester (a model), as a regression of [the fix for bursts](elections-on-an-overloaded-machine.md).

**Symptom.** 200 clients updated one row of 11 KB in transactions, with a `LIKE` condition. 600 transactions took 7.5 to 11.6 s instead of 1.2 to 3.3 s, and up to 182 got 1213.

**Cause.** `LockTable.release` runs waiters until one has taken the lock. With the budget exhausted each went to a slice, so all ran again, which exhausted the budget for the next release.

**Fix.** A transaction's statement that has waited for a lock yields only at the hard limit. A first fix let it never yield; a second tester then got an election from waiters that no longer matched the row, and so all ran at once.

**Tests.** `StatementBurstTest.aReleasedLockPassesToItsFirstWaiterDuringABurst` and `waitersThatNoLongerMatchYieldToTheLoop`, which failed before.

**Cost.** At the hard limit a release still wakes every waiter.
