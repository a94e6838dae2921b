# `ExtremeStatementTest` saw an election on an overloaded machine

**Found by** two whole runs of the tests, on 32 cores that other work kept at load averages of about 75 to 110.

**Symptom.** Each had one unplanned election, after the test's second restart and beside a `LIKE` scan. No node exited. The servers' logs were not kept.

**Attempts.** None of these reproduced it, with the test unchanged:

| Runs | Conditions |
|---|---|
| 1 | Two cores shared with five busy loops |
| 1 | 500 s on five shared cores; the longest collection took 171 ms |
| 5 and 8 | At once, on five cores and on all, at load averages of 80 to 110 |
| 1 | Beside the ten classes that it had run with |
| 4 | Beside a writer that made syncs take up to 0.6 s |

**Cause.** Not traced. A primary that is silent for 0.35 s while a statement waits is replaced, so a starved event loop or a segment's sync on that loop would suffice.

**No fix, and no cost.** The assertion now prints the end of each server's log. Elections when CPU is short remain a known issue.
