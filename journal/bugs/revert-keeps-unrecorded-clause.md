# A revert kept a `COLUMN_FORMAT` that the rollout had set

**Found by** a developer (a model), as a case left by `revert-omits-unrecorded-clauses.md`.

**Symptom.** The revert of `MODIFY code INT COLUMN_FORMAT FIXED` succeeded and changed nothing. So did that of an index which was added again without `USING BTREE`.

**Cause.** The plan compares definitions, which omit these clauses, and so does not write that column or index.

**Fix.** `RetainedClauses` lists the parts that the rollout's statements redefined and the revert does not. Before any shard changes, their clauses on each primary are compared with those
saved at the rollout's start, and a difference refuses the revert. A rollout that 0.4.0 started has no saved clauses, and is not compared.

**Test.** `MysqlInspectionTest.revertIsRefusedWhileItWouldKeepAChangedClause`.

**Cost.** The operator must restore the clause before such a revert. Not measured: one `SHOW CREATE TABLE` for each table with such a part.
