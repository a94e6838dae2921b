# A widening failed reads that sort or aggregate an expression

- **Found by** an independent tester (a model).
- **Symptom.** `ORDER BY fee / 3` got 9001 while `fee` changed from `INT` to `DECIMAL(12,2)`. So did any such expression on `FLOAT` to `DOUBLE`, or on a widened date or time.
- **Cause.** A quotient's digits depend on its operands' scales, so equal rows had different values on different shards, and the merge refused them.
- **Fix.** The plan of a narrow shard multiplies the column by 1.00 or 1e0 in these expressions, which 0.4.0 servers can run too (`OperandWidening`). A read whose parts were planned before the router saw the wider type starts again. Widened dates and times need no conversion.
- **Failed attempt.** Accepting every widening made `DISTINCT` repeat [a date in `CONCAT`](widened-date-in-concat.md), a reordered `SET` and a `DOUBLE` that lost its scale.
- **Test.** `ResultMergerTest.combinedExpressionHasItsValueAfterTheWidening`. Five of its cases expected 9001 before.
- **Cost.** One cached lookup of the table's definitions for each part of a multi-shard read; not measured.
