# A broken connection replayed a transaction whose `COMMIT` had failed

- **Found by** a developer (a model), as a limit of an earlier fix.
- **Symptom.** With `transactionReplay`, `setAutoCommit(true)` after the `40001` committed the writes on a new connection.
- **Cause.** MariaDB Connector/J keeps its replay buffer after any error.
- **Fix.** For that driver, a commit's error follows [an empty result](replay-after-shutdown-error.md), which clears the buffer.
- **Left.** The replay of an autocommit write after a later error or `BEGIN`, which is the same on MySQL 8.4.
- **Test.** `WriteReplayTest.aBrokenConnectionCausesNoReplayAfterAFailedCommit`.
- **Cost.** One more packet of 11 bytes in that error reply.
