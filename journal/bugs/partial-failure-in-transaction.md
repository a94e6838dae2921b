# Error 9007 hid a rollback, or reported no real effect

- **Found by** independent testers (models).
- **Symptom.** In `multi` mode, a duplicate key on one shard rolled the transaction back under SQLSTATE `HY000`. Later statements ran in autocommit, and `COMMIT` succeeded.
  A write or commit that matched no row on the shards where it succeeded also got 9007.
- **Cause.** `RoutedStatement.finish` rolled back on 9007, and `WriteGatherer` counted every success as an effect.
- **Fix.** Only `40001` rolls back. After 9007 the transaction stays open, with the rows that the error announces. A retryable failure of one branch is reported as itself, and so
  is any failure when the other shards affected no row.
- **Rejected.** `40001` for a duplicate key, which a client would retry for ever. Undoing the one statement, as MySQL does, needs savepoints on the servers.
- **Test.** `MultiShardWriteTest` in `router`.
- **Cost.** A client must roll back after 9007, or its transaction keeps its locks.
