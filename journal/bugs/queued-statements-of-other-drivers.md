# A batch of Node's `mariadb` driver was applied twice

- **Found by** an independent tester (a model).
- **Symptom.** After `40001`, the rest of the batch was autocommitted, and the retry applied it again.
- **Cause.** [The refusal of queued writes](queued-mysql2-statements.md) applied only to two named drivers.
- **Fix.** It applies to every client with a `_client_name`, except those known to wait for each reply. Replies report an open transaction meanwhile, so that the driver sends `ROLLBACK`.
- **Left.** A client that queues statements and sends no name is not protected.
- **Test.** `StatementReplyTest.queuedWritesOfAnUnknownDriverDoNotRunOutsideTheirTransaction`.
- **Cost.** Other drivers' writes after `BEGIN` and `40001` get 1213 until `ROLLBACK` or `BEGIN`, and close the connection after 4 s.
