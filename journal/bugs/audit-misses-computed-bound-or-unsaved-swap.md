# `done` missed a computed partition bound, and an unsaved swap

**Found by** an independent tester (a model).

| Undone | Cause | Fix |
|---|---|---|
| A bound such as `10 * 100` | MySQL shows the result, and the audit evaluated only two functions | The primary evaluates each pair of values whose text differs. |
| A swap of two equal tables, by DDL that no replica has | No definition shows it | For a rollout that renames tables, `UnsavedRenames` reads the unsaved part of the primary's binary log. |

InnoDB's table ids would show a swap too, but need the `PROCESS` privilege. The first version also traced the swap's temporary name, and so failed a swap that had been repeated correctly.

A second tester (a model) found that the new parser stopped a shard at `VALUES IN (1, (1 + 1) * 2)`, and that the comparison ignored accents. Both are fixed.

**Tests.** `TableInspectorTest`, `MysqlInspectionTest.auditFindsAnUnsavedSwapOfEqualTables`.

**Cost.** One more request to each shard in those cases. If the unsaved log takes more than 5 s to read, such a rollout becomes `done` only once a replica has caught up that far.
