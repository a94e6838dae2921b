# mysql2's queued writes ran outside their transaction

- **Found by** an independent tester (a model).
- **Symptom.** Of three updates in a `Promise.all`, the first got 9001, and the others were committed although the client then rolled back.
- **Cause.** `40001` ends the transaction, and the driver sends its queue whatever the reply.
- **Fix.** That driver's writes get 1213 until `ROLLBACK`, `COMMIT`, `BEGIN` or a reset, for at most a second. Without the time limit, a pooled connection whose user omits `ROLLBACK` would refuse writes for ever.
- **Left.** A queue that takes longer than a second to send.
- **Test.** `StatementReplyTest.queuedMysql2WritesDoNotRunOutsideTheirTransaction`.
- **Cost.** An intended autocommit write in that second gets a retryable error.
