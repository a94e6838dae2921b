# After a backward clock step, `--from TIME` skipped rows

Found by an independent tester (a model).

**Symptom.** A row was logged 10 s after a time, and the clock stepped back 15 s. A stream from that time omitted it.

**Cause.** A regression: [the search by observed commit times](times-after-clock-correction.md) took the time's second occurrence.

**Fix.** A server remembers the periods that its clock showed before each step, and searches times in them by timestamp alone. So it does if any timestamp follows within a minute, or if entries of one term from before its start surround the time. Readers of 0.4.0 send the same request for a time and for `now`, so both get these checks.

A later fix covers [an idle period that an election ended](restart-with-earlier-clock.md).

**Test.** `CorrectedClockTest.timeThatTheClockShowedTwiceMeansItsFirstOccurrence`.

**Cost.** Times in the last minute before the clocks reach the log's timestamp repeat earlier events, as in 0.4.0.
