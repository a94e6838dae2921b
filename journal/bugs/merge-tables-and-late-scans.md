# MERGE tables and zeroed dates changed rows without a refusal

Independent testers (models) found two wrong mirrors with no error.

MySQL logs a write through a `MERGE` table under that table's name, so the reader of the MyISAM table that stores the row missed it. Recording
the members would leave out every history of 0.4.0. So each MyISAM table with as many columns counts as a member. Its reader is refused at its
start, or by a marker before the first such write. A `MERGE` table in another database is seen only in its DDL.

After a possible table copy, the leader scans for zero dates. If it lagged and the row was written again first, it found none. Marking
whenever MySQL has moved on would refuse readers at each `OPTIMIZE TABLE` of a busy server. The scanned tables and the server's GTID set are
now kept in the source context, and so survive a new leader. A transaction in that set is marked if a before image has a zero date, or
if it renames what was scanned. A table that outgrows the scan's limit during the lag is still missed.

Tests: `UnloggedRowsTest`, `MysqlStreamTest`. Cost: a trailing field of the context, which 0.4.0 ignores, and one lookup for each table of a transaction; not measured.
