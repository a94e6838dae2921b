# The higher weight of `LIKE` delayed ordinary statements

**Found by** an independent tester (a model), as two regressions of [the fix for bursts](elections-on-an-overloaded-machine.md).

**Symptoms.** With `LIKE '%recalled%'` and 20 KB of text, an unmatched insert waited for another transaction's locked condition and got 1213.
An update by key moved to the worker, and waited there for 4.6 s behind another table's scan, holding its table's gate.

**Cause.** Every comparison on the event loop counted eight times as much as before, also in the check of locked conditions.

**Fix.** Only a match that abandons over three quarters of its comparisons has the higher weight.
A second tester showed that `'%____-__-__%'` does so on any text, so the check of locked conditions never uses that weight.

**Test.** `StatementBurstTest.aLinearMatchNeedsNeitherTheWorkerNorALock` and `aLockedPatternThatBacktracksAdmitsUnmatchedRows`, which failed before.

**Cost.** A linear match of 100 KB runs on the loop again, which in unoptimized code can take about 0.1 s. A pattern that starts with `%` and four or more `_` moves to the worker from rows of about 3 KB.
