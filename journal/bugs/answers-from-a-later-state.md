# MySQL was asked about a statement after it had run later ones

Found by an independent tester (a model).

- Symptom: the history lost or kept a foreign key's index wrongly, and later DDL on it stopped the shard. A MyISAM table was recorded as InnoDB.
  A rename after `OPTIMIZE TABLE` refused readers, and a zeroed date was missed once the table had grown.
- Cause: the leader asked for the current state under the statement's old names, and took it for the state at that statement.
- Fix: `LogLookahead` reads the rest of the binary log from the statement's byte offset, and traces the table through later DDL. A query is
  repeated until no such DDL was logged during it. The scan's row limit grows by the bytes inserted since. `ForeignKeyIndexes` replays each
  possible origin of a covered index through the later statements, and keeps the one that contradicts MySQL least.
- A tester found that the first version repeated a scan after any `ALTER TABLE`, so a series of them refused readers. Only a changed name repeats it now.
- Rejected: repairing the answer at the later rename leaves the earlier version wrong. A limit by elapsed time scans every large table after a
  short lag. A dump by GTID makes MySQL search up to 1 GB for each question.
- Test: `LaggingDdlTest`.
- Cost: two short connections for each question, and one more pass over the unread log; not measured. An engine that a later statement has replaced,
  or whose table is dropped, is still taken from the global default.
