# An index read missed the transaction's own update

- **Found by:** an independent tester (a model).
- **Symptom:** A `REPEATABLE READ` transaction updated three rows, and a `SELECT` through a secondary index then returned one.
- **Cause:** An update writes only the index entries that differ from the latest row's. A plain `SELECT` lays those writes over an
  older snapshot, which lacks the entry if another session has inserted the row or changed its indexed column since.
- **Fix:** A transaction with a snapshot also writes each entry of an updated row that the snapshot lacks, and does so again when
  a schema change rebuilds its write set.
- **Rejected or guessed wrongly:** Writing every entry would charge each large update for all its table's indexes. Adding the
  written rows at each index scan would cost the write set's size for each read.
- **Test:** `TransactionTest.indexScanOfSnapshotFindsOwnUpdateOfNewerRow`. Without the fix, `TransactionModelTest` gets wrong rows
  from a `SELECT` in 32 of its 300 runs.
- **Cost:** One look-up for each index and updated row, in transactions that have a snapshot. Not measured.
