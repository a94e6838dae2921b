# Concurrent no-op DDL hardly progressed

- **Found by** an independent tester (a model).
- **Symptom.** With 1,000 connections sending one `CREATE TABLE IF NOT EXISTS`, 21 statements ended in 30 s; with 50, 10 a second. One connection ran 117 a second.
- **Cause.** Every queued rollout reads the whole queue from shard 0 ten times a second, and renews a lease.
- **Fix.** A router stores identical statements one at a time (`DuplicateStatementGate`). Different ones are still stored at once, so that an operator can see and cancel them. Waiting statements share a 9002; a tester found that their timeouts otherwise added up.
- **Result.** 1,455 statements with 1,000 connections, and 74 a second with 50, where one connection ran 63 (one run, on a busier machine). The gate is not FIFO: with 50, the slowest statement took 20 s.
- **Test.** `UnreachableStoreTest.identicalStatementsDoNotWaitInTheStoredQueue`.
- **Cost.** A waiting duplicate is not listed as a rollout, and can be overtaken, as in the result above.
