# Fold the table names of a compared file as MySQL does

- Found by: an independent tester (a model).
- Symptom: With `lower_case_table_names`, `schema diff --file --repair` printed `CREATE TABLE Customer` and `DROP TABLE customer`.
- Cause: The intended schema kept the file's spelling.
- Fix: The command asks the shards, and folds the names if all confirm the setting. A shard that lacks the privileges for rollouts, or a reachable primary, cannot confirm it.
- Test: `MysqlRolloutCheckTest.repairFindsTheTableOfAFileInAnyCase`.
- Cost: Up to one more request a shard; not measured. With the setting, a file with `CREATE TABLE ... SELECT` is refused.
