# A locking read without values disabled the lost-update check

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT balance`, another session's deposit, `SELECT 1 ... FOR UPDATE` and a write of the computed balance
  succeeded, and lost the deposit.
- **Cause:** Any `FOR UPDATE` removed its rows from those that the snapshot had read, whatever it returned.
- **Fix:** The snapshot records the columns that plain reads examined in each table, and for each row those that locking reads
  have returned since. A write gets 1213 if an examined column has changed and was not returned. Expressions, aggregates and rows
  before an `OFFSET` return no column.
- **Rejected or guessed wrongly:** Requiring all columns would refuse the usual `SELECT balance ... FOR UPDATE` whenever the other
  transaction also set a modification time.
- **Test:** `TransactionTest.lockingReadPermitsWriteOnlyIfItReturnsTheStaleColumns`; `TransactionModelTest`.
- **Cost:** Such transactions get the retryable 1213. Each `SELECT` of a transaction lists its plan's columns; not measured.
