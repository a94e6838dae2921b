# A replica that skipped DROP c, ADD c was trusted

Found by an independent tester (a model), from the code. The replica keeps the old values.

**Cause.** Equal definitions counted as proof that it had run the statement separately.

**Fix.** A replica that has a stored column which the skipped statement drops and adds needs a rebuild. Saving continues. Counting every dropped
name stopped the shard after `DROP c, RENAME COLUMN d TO c`, as another tester found. Adding a name that is renamed away counts too.

**Test.** `MysqlDivergenceTest.skippedReplacementOfAColumnIsDetected`, `separatelyAppliedCutOverOfAColumnIsNoFork`.
 **Cost.** One that did run such a statement separately needs it too.
