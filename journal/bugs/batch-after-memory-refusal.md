# Connector/J continued a batch after the router's own 9004

- **Found by** an independent tester (a model).
- **Symptom.** The router refused one row for lack of memory and rolled back. The later rows were stored without the rest of the transaction.
- **Cause.** Only a routed query's failure made `RollbackGuard` refuse the next write.
- **Fix.** Every error that rolls a transaction back does.
- **Test.** `InterruptedStatementTest.batchEndsWhenTheRouterRefusesARowForLackOfMemory`.
- **Cost.** A retry without `ROLLBACK` that starts with a write gets one 1213, also if the refused statement was a read.
