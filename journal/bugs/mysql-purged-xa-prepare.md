# A purged `XA PREPARE` stopped the shard

Found by an independent tester (a model). The transaction had no rows of the database.

**Cause.** Each connection requested every open `XA PREPARE` again.

**Fix.** One without rows is not requested. One with rows is read from a replica if the primary has purged it. If no server has it, only its `XA
COMMIT` stops the shard.

**Test.** `MysqlResumeTest.xaTransactionsContinueAfterTheirPrepareIsPurged`. **Cost.** None.
