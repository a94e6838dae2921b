# Audit the clauses that had no effect on a shard

- Found by: an independent tester (a model).
- Symptom: A rollout ended `done` although other DDL had undone a `MODIFY` that its canary already satisfied.
- Cause: The audit covered only what a statement changed, and last statements that changed nothing at all.
- Fix: Each repeatable clause on a part that the rollout did not change is resolved again. Not covered beside other changes: a position, an index dropped and added unchanged, the columns of `CONVERT TO`, and text columns if the rollout changes the table collation.
- Test: `ConcurrentDdlTest.auditCoversClausesWithoutEffect`.
- Cost: One resolution for each such clause and shard; not measured.
