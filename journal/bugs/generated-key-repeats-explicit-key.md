# A generated key repeated an imported one

- **Found by:** an independent tester (a model).
- **Symptom:** With `PRIMARY KEY (customer_id, id)` and an `AUTO_INCREMENT` on `id`, shards generated ids that imported rows on
  another shard had.
- **Cause:** A value is generated only by the shard that it hashes to, but an explicit value raises the counter of the shard that
  stores the row. Those are the same shard only for the sharding column.
- **Fix:** A server refuses, with 1235, a new explicit value that hashes to another shard, unless it is below the table's
  `AUTO_INCREMENT=n`. No shard generates those, and a dump declares them. Checkpoints keep `n` in a block without rows, which
  earlier releases read as a counter.
- **Rejected or guessed wrongly:** Raising the other shard's counter would need a logged write to a second shard for each insert.
  Refusing every explicit value would make such a table impossible to import.
- **Test:** `ExplicitKeyTest`.
- **Cost:** An import without `AUTO_INCREMENT=n` needs an `ALTER TABLE` first. So does a table that an earlier release imported
  into, whose rows the fix cannot see. A server assumes that `n` was set on all shards.
