# mysql2's queued writes were committed after a pause of 4 s

- **Found by** a developer (a model), as a limit of an earlier fix.
- **Symptom.** If the client stalled after the error that rolled its transaction back, the rest of its queue was autocommitted.
- **Cause.** [The refusal](queued-mysql2-statements.md) ended then, so that a pooled connection without `ROLLBACK` would not refuse writes for ever.
- **Fix.** A later write gets 1213 too, and closes the connection. That discards the queue, and a pool replaces the connection. MariaDB Connector/J is told meanwhile that a transaction is open, so that its `rollback()` sends the statement.
- **Test.** `StatementReplyTest.queuedMysql2WritesAreRefusedAfterAPauseOfTheClient`.
- **Cost.** A client of these two drivers that follows `BEGIN` and `40001` with no `ROLLBACK`, `COMMIT` or `BEGIN` loses its connection at a later write.
