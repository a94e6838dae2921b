# A revert failed on a constraint name that had moved to another table

**Found by** `SeededRevertTest`, with seed 265.

**Cause.** The check compared constraint names only after the revert's last statement.

**Fix.** It also refuses a name that only a later statement frees. **Test.** `RevertFormsTest.refusesACheckWhoseNameOnlyALaterStatementFrees`. There is no cost.
