# A rollback during a handover was lost

**Found by** an independent tester (a model).

**Symptom.** A client disconnected while its first statement waited for a handover. The handover failed, and the statement then locked its rows until the idle timeout.

**Cause.** The rollback found no transaction, because the statement had yet to begin it.

**Fix.** The connection records such statements' transactions, and a rollback removes the record.

**Test.** `TransactionTest.transactionThatWasRolledBackDuringAHandoverDoesNotBegin`.

**Cost.** One set entry for each waiting statement.
