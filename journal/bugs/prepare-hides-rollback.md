# Connector/J committed a part of a transaction after a refused prepare

- **Found by** an independent tester (a model).
- **Symptom.** A prepare got 9004 and rolled the transaction back. The application saw no error, and committed only its later writes.
- **Cause.** The driver discards a prepare's error and prepares on the client. `RollbackGuard` refused only a write that followed directly.
- **Fix.** For both JDBC drivers, that rollback counts as hidden, so the next query or `COMMIT` gets 1213.
- **Test.** `InterruptedStatementTest.commitFailsIfTheDriverHidTheRollbackOfAPrepare`.
- **Cost.** None for an application that sends `ROLLBACK` after an error.
- **Implicit commit.** A second tester lost the transaction through `START TRANSACTION`, which commits. That now gets one 1213 too, also if the driver did report the prepare's error; the same test failed before.
