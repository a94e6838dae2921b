# A hot row's release woke every waiter

**Found by** an independent tester (a model), as a regression of [the fix for bursts](elections-on-an-overloaded-machine.md).

**Symptom.** 200 clients updated one row of 11 KB in transactions, with a `LIKE` condition. 600 transactions took 7.5 to 11.6 s instead of 1.2 to 3.3 s, and up to 182 got 1213.

**Cause.** `LockTable.release` runs waiters until one has taken the lock. With the budget exhausted each went to a slice, so all ran again, which exhausted the budget for the next release.

**Fix.** A transaction's statement that has waited for a lock does not yield. The script then took 1.3 to 3.6 s, with no error.

**Test.** `StatementBurstTest.aReleasedLockPassesToItsFirstWaiterDuringABurst`, which failed before.

**Cost.** Up to 256 transactions that wait for a locked condition, and so for no single row, still run their first steps together.
