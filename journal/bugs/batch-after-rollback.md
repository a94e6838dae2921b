# Connector/J continued a batch after a rollback

- **Found by** an independent tester (a model).
- **Symptom.** After 9001 in a transaction, the rest of the batch was autocommitted, and the retry applied it twice.
- **Cause.** The driver ends a batch only for MySQL's own numbers, such as 1213.
- **Fix.** If that driver's next statement is a write, it gets 1213 once.
- **Rejected.** Reporting 1213 at once hides the documented numbers. Refusing everything until `ROLLBACK` blocks clients that retry without one.
- **Test.** `InterruptedStatementTest`.
- **Cost.** A retry that sends no `ROLLBACK` or `BEGIN` first fails once more.
