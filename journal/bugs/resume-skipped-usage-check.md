# `resume` dropped a column that was in use

**Found by** an independent tester (a model). A rollout with `--require-unused-for` paused after its canary. The column was written, and `resume` dropped it.

**Cause.** Only the first command knew the option.

**Fix.** The spec of a rollout, completion or revert stores the period and what it affects. `resume` repeats the check, and a router refuses a `resume` that has not.
After a router's crash the period stays `unknown` for its whole length, so `resume` accepts another period.

**Test.** `RemovalGuardTest.resumeRepeatsTheCheck`.

**Cost.** Router request 75, and two reads for each `resume`. A command of 0.4.0 cannot resume such a rollout.
