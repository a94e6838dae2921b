# A large read made every changed row a conflict

- **Found by** an independent tester (a model).
- **Symptom.** After reading 4,096 rows, a transaction got 1213 for a row of another table, even after `FOR UPDATE`.
- **Cause.** Beyond that limit every row counted as read, and locking reads were not recorded.
- **Fix.** A long scan records its range of the primary key or index, with its columns. A locking read gives its rows their own records.
- **Left.** Beyond 16,384 single rows or 64 long scans, a read counts for its whole table. `FOR UPDATE` permits the write then too.
- **Test.** `LargeReadConflictTest`.
- **Cost.** Up to four times as many recorded keys, charged to the transaction.
