# DDL ran in a read-only session

**Found by** an independent tester (a model).

**Symptom.** After `SET SESSION TRANSACTION READ ONLY` inside a transaction, `DROP TABLE` ran. MySQL gives 1792.

**Cause.** The router checked only the access mode of the transaction that the DDL commits.

**Fix.** It checks the session's after that commit.

**Test.** `StatementReplyTest.ddlCommitsButIsRefusedIfTheSessionHasBecomeReadOnly`, which failed before. **Cost:** none.
