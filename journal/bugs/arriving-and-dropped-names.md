# Arriving names got final errors, and dropped ones retryable errors

- **Found by** an independent tester (a model).
- **Symptom.** A column that an earlier table of the same name had, or a table that was being renamed back after pruning, got 1054 or 1146. A dropped column got 9001 after pruning.
- **Cause.** A new table reuses column ids, and a table's lineage ended at the prune floor.
- **Fix.** The router compares how often each shard has had the column. Lineages include the pruned changes that `history` shows.
- **Left.** Changes that are evicted from the history. Shards that reach equal definitions through one temporary column name stay in conflict until `RENAME COLUMN a TO a`.
- **Tests.** `ReplanningTest`, `PrunedLineageTest`.
- **Cost.** A statement that names a partly dropped column asks the other primaries. An index of the pruned changes by name is not charged to the server's storage. Not measured.
