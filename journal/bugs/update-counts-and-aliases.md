# Replies lacked an UPDATE's changed rows and the table's alias

Found by independent testers (models): `mysql2`'s `changedRows` was always 0, and Connector/J's `getInt("p.id")` threw.

**Cause.** Drivers parse the first from the reply's text, which was empty. Result columns repeated the table's name in place of its alias.

**Fix.** The text needs a second count, which must survive a failover like the first. A new field would have changed the log and checkpoint formats,
so an `UPDATE` carries it in the insert id's field, which it never used. The router removes it there.

**Cost.** About 42 bytes in each reply to an `UPDATE`. A 0.4.0 primary gives no count, and the text is then omitted.

**Tests.** `StatementReplyTest.updateReportsMatchedAndChangedRows` and `resultColumnsHaveTheTableAlias`. Both failed before.
