# The comparison missed a row that a replica had skipped

Found by a developer (a model). Under `replica_exec_mode=IDEMPOTENT` a replica applied one of two rows, and gave snapshots.

**Cause.** Only the names of each transaction's tables were compared.

**Fix.** The rows of each table are counted. Their bytes cannot be compared, since the servers may log different images of one row.

**Left.** A table's rows are not counted in a transaction with an event above 1 MiB, which bounds the auditors' memory.

**Test.** `MysqlReplicaTest.skippedRowOfATransactionIsDetected`. **Cost.** A comparison parses each row.
