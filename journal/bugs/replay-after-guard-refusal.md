# A refusal after a rollback let MariaDB Connector/J replay the transaction

- **Found by** an independent tester (a model).
- **Symptom.** With `transactionReplay`, [the closed connection](queued-write-after-pause.md) made the driver repeat `BEGIN` and the rolled-back writes. A later acknowledged write was lost, or one applied twice. A broken connection after a refused `COMMIT` did the latter too.
- **Cause.** Neither refusal cleared the driver's replay buffer.
- **Fix.** Both follow [an empty result](replay-after-broken-connection.md).
- **Left.** The driver's replay when a connection breaks elsewhere after `BEGIN`; the manual advises `setAutoCommit(false)`.
- **Test.** `WriteReplayTest.aFinalRefusalCausesNoReplayOfTheRolledBackTransaction`.
- **Cost.** One more packet of 11 bytes in those replies.
