# A NULL key bound a transaction to an arbitrary shard

- **Found by** an independent tester (a model).
- **Symptom.** After `WHERE id = NULL` as its first statement, a transaction of one shard got 9006.
- **Cause.** A statement that can match no row, or has an invalid key, runs on any shard, and its branch stayed open.
- **Fix.** That branch is rolled back, unless the statement has inserted rows.
- **Rejected.** Running it outside the transaction: a key that is invalid for the router may be valid on a widened shard, and would be committed.
- **Test.** `TransactionRoutingTest`.
- **Cost.** The next read takes the snapshot.
