# A refused locking read permitted a lost update

**Found by** an independent tester (a model) as a lead, and then reproduced.

**Symptom.** A transaction read a row, another changed it, and the first ran a `SELECT ... FOR UPDATE` whose result the router refused with 1104. Its write of the stale value then succeeded instead of getting 1213.

**Cause.** The primary had returned the rows, and so took the client to have their latest values.

**Fix.** Whenever a locking read gets an error that keeps its transaction open, the router tells the primaries. They then ignore that transaction's locking reads in the check for lost updates.

**Test.** `LargeResultTest.refusedLockingReadDoesNotPermitALostUpdate`.

**Cost.** One new message. Such a transaction gets 1213 for a changed row even if another locking read has returned it.
