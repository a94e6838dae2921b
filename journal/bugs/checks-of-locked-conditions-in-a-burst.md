# A burst of small writes beside a locked condition caused an election

**Found by** an independent tester (a model) of [the fix for bursts](elections-on-an-overloaded-machine.md). 0.4.0 has it too.

**Symptom.** A transaction held `title IN (...)` with 1,000 strings. When 500 clients inserted five rows each, the loop stalled for 0.7 to 0.9 s and the primary was replaced.

**Cause.** Each write is compared with the locked conditions, with a budget of its own that `FirstStepBudget` did not see.

**Fix.** That work is recorded too. The repeated execution in `DirtyReadCheck` is not, since it at most doubles a counted step.

**Test.** `StatementBurstTest.checksOfLockedConditionsYieldToTheLoop`, which failed before.

**Cost.** Such writes run one in each iteration of the loop, and every statement of the write path allocates a meter.
