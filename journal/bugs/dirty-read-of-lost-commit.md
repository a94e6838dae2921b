# A transaction read a commit that was then lost

- **Found by:** an independent tester (a model). The developer (a model) found the other two cases by reading the code.
- **Symptom:** On a cut-off primary, a transaction updated a row of a logged commit, and its `SELECT` returned that commit's
  values, although the commit failed. The row count of `UPDATE ... WHERE balance = 999999` disclosed them too. Conversely, the
  next owner of a lock could miss its previous owner's commit of over 4,096 rows to another table.
- **Cause:** Writes read logged, uncommitted rows and were answered at once, and a `SELECT` waited for the log only before it took
  its snapshot. That wait was skipped if the overlay was empty, and a large commit is not in the overlay.
- **Fix:** While its table has logged, unapplied writes, a transaction's write runs again on the applied rows (`DirtyReadCheck`).
  It is answered at once only if both runs have the same row count, insert id and keys. If it wrote a row of such a commit, later
  statements on that table wait until the commit is applied. The wait covers large commits.
- **Rejected or guessed wrongly:** Waiting in every such write would cost each owner of a hot row one replication round trip.
  Waiting only in the `SELECT` leaves the row counts, which the model test finds far more often: in 79 of 150 runs, against 3.
- **Test:** `TransactionTest.outcomeThatDependsOnLostCommitIsNotReturned` and `readAfterLockSeesLargeCommitOfItsPreviousOwner`;
  `TransactionModelTest`.
- **Cost:** A second execution of at most 128 rows for such a write. A transaction that uses a table again after writing its hot
  row holds the lock for up to one more replication round trip. A first `SELECT` waits for a logged large commit. Not measured.
