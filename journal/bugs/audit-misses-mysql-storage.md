# A MySQL rollout was `done` although other DDL had undone it

**Found by** an independent tester (a model), in four forms.

| Undone | Cause | Fix |
|---|---|---|
| Partitioning, `AUTO_INCREMENT`, and by the same cause storage options | No definition has them | `MysqlAudit` compares what the script asks for with the primary's `SHOW CREATE TABLE`. |
| By DDL that no replica had executed | The audit read only the history | It waits 1.5 s for the history, and otherwise compares the rollout's parts with the primary. |
| A type, before a second statement on the column | The audit expected the column as the last statement had left it | `TableEffect` keeps each attribute, and the column order, that an earlier statement set. |

A snapshot after each statement was rejected: a takeover can lose it.

A second tester (a model) broke the first version, which ignored bounds, operators and some options, compared `0x10` with 16 as text, and missed DDL that was saved between its two comparisons.
`TableInspectorTest` and `ShardAuditTest` have those cases.

**Tests.** `MysqlInspectionTest`, `ConcurrentDdlTest`. **Cost.** One or two more requests to each MySQL shard, and `done` waits for every MySQL primary.
