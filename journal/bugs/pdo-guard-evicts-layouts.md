# A PDO statement was mislabelled after 256 others

- **Found by** a developer (a model), as a limit of an earlier fix.
- **Symptom.** A reused `SELECT *` passed with reordered columns once its connection had used 256 other tables or select lists.
- **Cause.** `FirstLayouts` forgot the least recently used, and ignored a seventeenth list of names.
- **Fix.** An evicted entry leaves a digest of its names. Other names then get 9001 and close the connection, as a seventeenth list does.
- **Test.** `StatementReplyTest.pdoStatementIsProtectedAfterManyOthers`.
- **Cost.** [One bit](pdo-guard-exhausts-budget.md) for each evicted entry. For an evicted entry, a rename closes it too.
