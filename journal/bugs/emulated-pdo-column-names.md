# PDO's emulated statements returned values under the wrong names

- **Found by** an independent tester (a model).
- **Symptom.** A reused `SELECT *` returned the receiver as `sender` after a reorder, as it does on MySQL.
- **Cause.** PDO keeps a statement's first names until a result has another number of columns. A router cannot see the reuse, and no reply clears the names.
- **Fix.** A `mysqlnd` connection remembers its first columns for each table, select list and column count (`FirstLayouts`). While some shard has those columns, another shard's result is reduced to the common ones, in the first order. Any other result that would be mislabelled is replaced by 9001, and the connection is closed, since a retry on it would be mislabelled. A renamed column is the same column, and passes.
- **Rejected.** Keeping the first order for ever gives a positional reader a superseded structure. Padding a result makes PDO read the names again, but returns a column that no shard has.
- **Failed attempts.** Closing for anything but a reorder failed every request throughout a `DROP a, ADD b`. A key with the select list's literals missed `SELECT *, fee * ?`. A tester found both (`phpGetsTheCommonColumnsWhileOneIsReplaced`). Comparing only with the first layout missed a statement that began between two renames, so 16 lists of names are kept for each (`pdoStatementThatFirstRanAfterARenameIsProtected`).
- **Test.** `StatementReplyTest.emulatedPdoStatementNeverMislabelsAColumn`.
- **Cost.** A PHP connection, also one of mysqli, that runs a text `SELECT *` both before and after such a change fails once, even if it reuses no statement. It holds up to 256 references to layouts; an older statement [leaves a digest](pdo-guard-evicts-layouts.md).
