# A reused DBD::MariaDB handle returned values under the wrong names

- **Found by** an independent tester (a model).
- **Symptom.** After `ADD COLUMN ... AFTER` or a reorder, `fetchrow_hashref('NAME_lc')` of a cached `SELECT *` gave another column's value.
- **Cause.** DBI keeps a handle's first names, even if the number of columns changes. `FirstLayouts` guarded only PHP's text results.
- **Attempt, undone.** edc310ff guarded this driver too, for any number of columns. A second tester showed that this was worse: with a new handle, `SELECT *` silently omitted a column that a canary had added, or got 9001 on every connection. With `mariadb_auto_reconnect` the names were still wrong.
- **Open.** A router cannot tell a reused handle from a new one, and MySQL gives the same result. `docs/connecting.md` has the remedy. No cost.
