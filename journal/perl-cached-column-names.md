# A reused DBD::MariaDB handle returned values under the wrong names

- **Found by** an independent tester (a model).
- **Symptom.** After `ADD COLUMN ... AFTER` or a reorder, `fetchrow_hashref('NAME_lc')` of a cached `SELECT *` gave another column's value.
- **Cause.** DBI keeps a handle's first names, even if the number of columns changes. `FirstLayouts` guarded only PHP's text results.
- **Fix.** It guards this driver's too. Columns that are added or dropped at the end move no name, and pass.
- **Test.** `StatementReplyTest.reusedPerlHandleGetsNoValueUnderAnotherName`.
- **Cost.** After such a change, a Perl connection that repeats a `SELECT *` gets 9001 and is closed, even with a new handle.
