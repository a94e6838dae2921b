# `--at TIME` gave two answers for one time

**Found by** an independent tester (a model).

**Symptom.** While a logged change waited for slow syncs, `schema show --at` a time after it gave the old definition, and later the new one.

**Cause.** An entry gets its time when it is logged, but the lookup saw only applied entries.

**Fix.** The lookup waits for everything that was logged before it.

**Test.** `ControlServiceTest.timeLookupWaitsForALoggedChange`.

**Cost.** Under writes, a lookup by time takes one more commit.
