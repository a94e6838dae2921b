# ADD COLUMN refused the readers of a table with a stored quotient

Found by an independent tester (a model). Release 0.4.0 accepted it.

**Cause.** `old_alter_table` is not logged, so each statement counted as a copy with unknown settings.

**Fix.** If MySQL would not copy by default, the leader scans for a stored value that the server's settings do not give. `create_time` and `update_time`
were tried first, and are alike after an instant change and a copy.

**Left.** A session with `old_alter_table=ON` and otherwise the server's settings recomputes rows that were written with other ones, without a trace, as in
0.4.0. See the known issue `session_copy_changes_stored_quotient`.

**Tried** for that: refusing at every statement, which was this bug; and taking the former value from a replica, which does not copy. A replica computes the column
again when it applies the row, so it had 0.333333333000 before the statement, where the primary had 0.333333333333. Snapshots therefore have the later value already, and
only a reader of the row's event differs. `SHOW EXTENDED COLUMNS` and `tables_extensions` are alike after both algorithms; `innodb_tables` needs `PROCESS`.

**Test.** `UnchangedRowsTest.inPlaceChangeKeepsAStoredValue`. **Cost.** A scan of up to 2 million rows for each second of the statement.
