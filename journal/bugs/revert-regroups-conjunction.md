# A revert of a 0.4.0 rollout regrouped the operands of `&&`

**Found by** an independent tester (a model).

**Symptom.** A stored generated column `id > 1 && quantity > 2` was restored as `(id > 1 AND quantity) > 2`, which is always 0.

**Cause.** 0.4.0 recorded that grouping. `InexactText` refused its `||`, but not its `&&`.

**Fix.** Reverts and repairs refuse a recorded `&&` too. This release records `AND`, so only definitions of 0.4.0 have one.

**Test.** `MysqlRepairTest.refusesAnExpressionThatAnEarlierReleaseMisspelled`. **Cost.** Such a statement must be corrected and rolled out by hand.
