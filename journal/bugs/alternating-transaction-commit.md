# A transaction that alternated between tables deposed or ended the primary

- **Found by:** an independent tester (a model).
- **Symptom:** The `COMMIT` of 220,000 alternating inserts caused an election. With long table names, the entry exceeded the
  log's limit and the primary exited.
- **Cause:** Each change of table starts a batch. The event loop checked, grouped and encoded every batch, and the name that
  each batch repeats did not count against the transaction's limit.
- **Fix:** Gates are checked once for each table, the worker groups and encodes the batches, and repeated names count.
  Merging batches by table was rejected: streams have the execution order. The loop still copies and decodes the entry.
- **Test:** `TransactionTest.sizeLimitCountsTheTableNameOfEachBatch`. The election depends on timing, and was checked only on
  real processes.
- **Cost:** Such a transaction gets 1197 earlier. Speed was not measured.
