# Rows changed through another database, or by an unlogged copy

Found by an independent tester (a model).

- Symptom: a reader missed writes through a `MERGE` table in another database, and a generated column that `old_alter_table` recomputed.
- Cause: other databases' events were skipped, and only the time zone revealed a copy.
- Fix: MySQL logs a table map for each member, so a mapped MyISAM table is marked when a foreign table with as many columns gets rows. A foreign
  `TRUNCATE` outside InnoDB marks the MyISAM tables that it may have emptied. Outside a rollout, each `ALTER TABLE` without `ALGORITHM=INSTANT` or
  `INPLACE` counts as a copy if a stored column depends on a setting.
- Failed: `create_time` changes with every algorithm, so it does not reveal a copy.
- Test: `UnusualStatementsTest`, `SeededFollowTest`.
- Cost: each such write is a change in the history. Readers can be refused although no row changed.
