# A deposed primary acknowledged the commit of a bypassed lock

- **Found by:** an independent tester (a model).
- **Symptom:** A transaction held a `FOR UPDATE` lock on a cut-off primary while another updated the row on the new one. Its
  `COMMIT` succeeded.
- **Cause:** A commit without writes logs nothing, and was answered without a majority.
- **Fix:** It is answered once a majority has confirmed the term. Otherwise the router reports the transaction as lost.
- **Rejected or guessed wrongly:** Closing the transaction before the confirmation would let a planned handover start, and fail
  that commit.
- **Test:** `TransactionTest.commitWithoutWritesNeedsConfirmedTerm`.
- **Cost:** One round trip to a replica for the `COMMIT` of a transaction that locked rows and changed none. Not measured.
