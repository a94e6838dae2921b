# After an upgrade, a revert restored what 0.4.0 had misread

**Found by** an independent tester (a model): a `FULLTEXT` index came back without its parser, and expressions written under `HIGH_NOT_PRECEDENCE` or
`REAL_AS_FLOAT` with another meaning.

**Cause.** The revert trusted the history, whose text does not show which release recorded it.

**Fix.** Before a rollout starts, `TableInspector` compares the tables from which it can remove something with `SHOW CREATE TABLE`, part by part. Expressions with different
text are spelled by MySQL, through `EXPLAIN`. `MysqlBaseline` stores the differences, and a revert that would write one is refused. This also covers DDL under `sql_log_bin=0`.
Without a comparison, as for a rollout of 0.4.0, `HistoryErrors` refuses the forms that 0.4.0 recorded ambiguously.

A second tester (a model) broke the first version. It ignored all non-ASCII characters, instead of only those that MySQL does not show. It also took DDL that lagging replicas lacked
for an error of the history, so a difference now counts only if the rollout met the same recorded text.

Marking trusted definitions was rejected, since the mark would make equal shards differ. So was correcting the history, which readers would see as a change.

**Tests.** `MysqlInspectionTest`, `RevertFormsTest`; `SeededExpressionTest` shows that right text is not taken for wrong.

**Cost.** Control request and response 75. The start reads each such table on each shard. A revert of a 0.4.0 rollout is also refused where the text was right.
