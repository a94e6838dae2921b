# A write after a step of all clocks got the former time

Found by an independent tester (a model).

**Symptom.** `--from TIME` skipped a write that followed a forward step within 100 ms.

**Cause.** The median clock outvoted the primary's new reading with samples from before the step.

**Fix.** After a forward step the primary proposes nothing until one peer confirms it or both refute it. Trusting the primary's clock meanwhile was rejected: one wrong step would stamp all later entries.

**Test.** `ShardClockTest.forwardStepIsUncertainUntilOnePeerConfirmsItOrBothRefuteIt`.

**Cost.** Writes wait one round trip after a step, or 1 s if the deciding peer is silent. Each admission of a write reads the clocks three times.
