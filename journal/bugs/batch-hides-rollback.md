# `COMMIT` succeeded after a rollback that the client never saw

- **Found by** an independent tester (a model).
- **Symptom.** A batch of MariaDB Connector/J reported only a duplicate key, though a later entry's lock timeout had rolled the transaction back. `COMMIT` succeeded without the earlier writes.
- **Cause.** The driver pipelines a batch and reports its first error. With autocommit off, the next entry began a new transaction.
- **Fix.** If that driver's rollback follows a failed write, with only writes between them, its writes get 1213 until a read, `COMMIT` or `SET autocommit` has reported it, or it sends `ROLLBACK` or `BEGIN` (`RollbackGuard`). Replies report an open transaction meanwhile; without that, a tester's `SELECT LAST_INSERT_ID()` made the driver skip `COMMIT`. It also has the protection of [mysql2's queue](queued-mysql2-statements.md), which now refuses `COMMIT` too.
- **Test.** `InterruptedStatementTest.commitReportsARollbackThatABatchMayHaveHidden`.
- **Cost.** A retry without `ROLLBACK` can get further retryable errors.
