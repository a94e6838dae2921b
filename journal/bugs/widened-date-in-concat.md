# A widened date in `CONCAT` failed merged reads

- **Found by** an independent tester (a model).
- **Symptom.** `SELECT DISTINCT CONCAT('due ', COALESCE(due, 'never'))` got 9001 while `due` changed from `DATE` to `DATETIME`.
- **Cause.** Equal dates had different text on different shards, and no operator could widen one.
- **Fix.** The plan of a narrow shard applies the new operator `WIDEN_TIME` to the column.
- **Failed attempt.** A tester found the operator also in a comparison under a division, which 0.4.0 servers then failed. A comparison's operands are no longer converted.
- **Test.** `ResultMergerTest.combinedExpressionHasItsValueAfterTheWidening`. One of its cases expected 9001 before.
- **Cost.** The plan format has one more operator. A 0.4.0 server, which refuses a date in `CONCAT` anyway, fails such a read with an internal error. Not measured.
