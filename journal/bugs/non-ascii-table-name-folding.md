# Fold table names one character at a time

- Found by: an independent tester (a model).
- Symptom: With `lower_case_table_names`, `DROP TABLE IF EXISTS İller` dropped a table without `--allow-breaking`.
- Cause: String.toLowerCase maps a dotted I and a final sigma differently from MySQL.
- Fix: `TableName.foldCase` maps each character alone, for rollouts, repairs and logged DDL. It was not compared with MySQL for every character.
- Test: `MysqlRolloutCheckTest.nameIsFoldedByCharacter`.
- Cost: None known.
