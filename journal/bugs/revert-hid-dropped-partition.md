# A revert did not name the rows of a dropped partition

**Found by** an independent tester (a model). The notes came from definitions, which have no partitions, so the revert said that the rollout had left no change.

**Fix.** `RevertCheck` also takes notes from the clauses of the saved statements: removed rows, partitions, storage options and counters.

**Test.** `MysqlInspectionTest`. **Cost.** None.
