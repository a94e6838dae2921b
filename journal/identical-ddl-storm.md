# Concurrent no-op DDL hardly progressed

- **Found by** an independent tester (a model).
- **Symptom.** With 1,000 connections sending one `CREATE TABLE IF NOT EXISTS`, 21 statements ended in 30 s; with 50, 10 a second. One connection ran 117 a second.
- **Cause.** Every queued rollout reads the whole queue from shard 0 ten times a second, and renews a lease.
- **Fix.** A router stores identical statements one at a time (`DuplicateStatementGate`). Different ones are still stored at once, so that an operator can see and cancel them. Waiting statements share a 9002; a tester found that their timeouts otherwise added up.
- **Test.** `UnreachableStoreTest.identicalStatementsDoNotWaitInTheStoredQueue`.
