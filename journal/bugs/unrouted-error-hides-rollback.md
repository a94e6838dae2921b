# A syntax error in a batch hid its rollback

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** Both JDBC drivers reported only the syntax error of a batch whose other entry got 9001. `COMMIT` then succeeded without the earlier writes.
- **Cause.** [The guard](batch-hides-rollback.md) saw only errors of routed writes, forgot them at a `SET`, and ignored that MySQL Connector/J reports a batch's last error.
- **Fix.** It sees every error, before or after the rollback. Only a statement that returns rows, or begins or ends a transaction, ends a batch.
- **Test.** `InterruptedStatementTest.commitReportsARollbackThatASyntaxErrorHid`.
- **Cost.** A retry without `ROLLBACK` gets 1213 in more cases.
