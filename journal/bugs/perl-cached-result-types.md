# DBD::MariaDB's server-side statements truncate a widened column

- **Found by** an independent tester (a model).
- **Symptom.** With `mariadb_server_prepare=1`, a reused statement returned 705032704 for 5000000000 after `INT` became `BIGINT`, as it does on MySQL.
- **Cause.** The driver keeps the result types of its first execution.
- **Fix.** A connection of a C client library that sets `character_set_server`, as this driver does on connecting, keeps each statement's first types (`CachedColumnTypes`). A result with a number that they cannot hold gets 9001.
- **Failed attempt.** Error 1295 at the execution, meant to make the driver send the statement as text, ended in "Commands out of sync".
- **Cost.** That statement fails for such rows until it is prepared again, although the change is compatible; so does one of another C client that sets the variable. After a change of type, the column is decoded once more; not measured.
- **Test.** `StatementReplyTest.reusedPerlStatementNeverTruncatesAWidenedColumn`.
