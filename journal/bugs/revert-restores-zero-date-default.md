# A revert passed its check, and failed on a zero date as a default

**Found by** an independent tester (a model): MySQL gave error 1067.

**Cause.** The check looked for zero dates in rows, and not in defaults, which a lenient session had accepted.

**Fix.** `FailureCheck` refuses a zero or invalid date as a default before any shard changes. **Test.** `RevertFormsTest.refusesADefaultThatOnlyALenientSessionAccepts`. There is no cost.
