# A burst of expensive statements caused an election (K17)

**Found by** `ExtremeStatementTest`, in several whole runs of the tests on 32 busy cores.

**Symptom.** One unplanned election, after the test's second restart and beside a `LIKE` scan. No node exited.

**Attempts.** None of these reproduced it, with the test unchanged:

| Runs | Conditions |
|---|---|
| 1 | Two cores shared with five busy loops |
| 1 | 500 s on five shared cores; the longest collection took 171 ms |
| 5 and 8 | At once, on five cores and on all, at load averages of 80 to 110 |
| 1 | Beside the ten classes that it had run with |
| 4 | Beside a writer that made syncs take up to 0.6 s |

**Wrong guesses:** a starved event loop, and a segment's sync on that loop. Runs on few cores probably hid the bug, since statements then do not arrive together.

**Cause.** Two bounds were missing or wrong.

1. A statement runs its first step on arrival, so that a lookup needs no slice. Each step was bounded, but their number was not: 64 statements in one read from a socket ran 64 steps before the loop answered a ping.
2. A comparison of `LIKE` counted as 4 ns. In a young JVM on a busy machine the code stays unoptimized, and one step of 131,072 comparisons took up to 180 ms. The worker runs the same method meanwhile, so the two probably contend for its counters.

A temporary thread that sampled the loop's stack whenever a 10 ms timer was late showed it. In three passing runs of the test, the loop stalled four times, for 243 to 787 ms, all below `StatementRun.execute`. With the fix, three runs had no stall over 150 ms. The first six seconds of each process were left out.

**Fix.** `FirstStepBudget` sums the work of expensive first steps until the loop has polled again. Beyond a soft limit, further statements on the tables that caused it start in a slice; beyond a hard limit, all do. On the loop, a comparison of a `LIKE` that mostly backtracks counts as 32 ns. The limit that gives error 9008 is unchanged.

Six bursts of `LIKE '%aaa...b%'` with 990 characters, over 20 rows of 5,000, beside a writer of another table; one run each, on seven shared cores:

| Build | Elections with 64 and 256 clients | Slowest write, ms |
|---|---|---|
| Before | 3, 10 | 1,250, 4,869 |
| One limit for all tables | 0, 1 | 3,309, 10,009 |
| Also the weight of `LIKE` | not run, 0 | not run, 4,694 |
| Also the soft limit by table | 0, 0 | 73, 105 |

With one limit, a cheap write that arrived in the burst waited for all of its first steps.

**Test.** `StatementBurstTest`. Its reads and writes failed without the budget, and `aLongMatchRunsOnTheWorker` without the weight.

**Cost.** A lookup that arrives in a burst on its own table still waits for the first steps before it. A row that needs over 16,384 such comparisons moves its statement to the worker, where that took 131,072.
The same bound applies when a write is compared with locked `LIKE` conditions, so a large write waits for such a lock sooner, whether or not it matches.
With the command in [query-path-cost-0.4.1.md](../query-path-cost-0.4.1.md) and a 30 s warm-up, servers used 3.4, 3.2 and 3.1 cores before, and 3.3, 3.1 and 3.2 after. Read p99 was 15.0, 2.5 and 2.9 ms before, and 6.4, 2.9 and 2.8 after.
