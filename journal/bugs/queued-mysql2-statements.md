# mysql2's queued writes ran outside their transaction

- **Found by** an independent tester (a model).
- **Symptom.** Of three updates in a `Promise.all`, the first got 9001, and the others were committed although the client then rolled back.
- **Cause.** `40001` ends the transaction, and the driver sends its queue whatever the reply.
- **Fix.** That driver's writes get 1213 until `ROLLBACK`, `COMMIT`, `BEGIN` or a reset, for at most 4 idle seconds. Without the time limit, a pooled connection whose user omits `ROLLBACK` would refuse writes for ever.
- **Failed attempts.** One second from the error ended while a queued `FOR UPDATE` waited. Applying the rule with autocommit off, where `ROLLBACK` undoes the queued writes anyway, made a retry without `ROLLBACK` fail for ever. A tester found both (`InterruptedStatementTest`).
- **Later.** A queue that takes longer than that to send [loses its connection](queued-write-after-pause.md).
- **Test.** `StatementReplyTest.queuedMysql2WritesDoNotRunOutsideTheirTransaction`.
- **Cost.** An intended autocommit write in that time gets a retryable error.
