# Name a view as a cause of a table that was not created

- Found by: an independent tester (a model).
- Symptom: `CREATE TABLE IF NOT EXISTS` with the name of a view failed its rollout, blaming other DDL.
- Cause: The history has no views, so the audit assumed that the table had been dropped.
- Fix: The shard lacks the table, so it still fails; the error names both possible causes and the step for each.
- Test: `MysqlRolloutCheckTest.viewIsNamedAsTheCauseOfAMissingTable`.
- Cost: Such a rollout ended `done` in 0.4.0.
