# A write got 1213 although FOR UPDATE had returned what was read

- **Found by:** an independent tester (a model).
- **Symptom:** After `SELECT *` of one row and `SELECT balance` of another, `SELECT balance ... FOR UPDATE` did not permit a
  write of the second. Nor did a locking read that repeated a `COALESCE` or `SUM`.
- **Cause:** Examined columns were recorded for each table, and only bare columns counted as returned.
- **Fix:** `RowReads` records columns and computed values for each row. A locking read refreshes an equal expression, and an
  aggregate only with an equal selection and parameters: a sum over other rows says nothing of this one.
- **Test:** `TransactionTest.columnsReadOfAnotherRowCauseNoConflict`,
  `lockingReadPermitsWriteOnlyIfItReturnsTheStaleColumns`.
- **Cost:** A digest for each computed column of a transaction's SELECT; not measured.
