# Statements on another database refused the readers of MyISAM tables

Found by an independent tester (a model). A trigger's write, or a `TRUNCATE`, was taken for one through a `MERGE` table.

**Cause.** Any MyISAM table in the transaction counted as a member, and any that was empty or written later as truncated.

**Fix.** MySQL maps members directly after their `MERGE` table, so the order decides. A table was not truncated if its data file is older than the
statement, or it has more rows than were inserted since.

**Left.** A nearly empty table that is written between 2 s before the `TRUNCATE` and the leader's query.

**Tests.** `UnchangedRowsTest.triggerThat*`, `truncationOf*`. **Cost.** One more query for each such table.
