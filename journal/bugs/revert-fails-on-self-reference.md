# A revert failed on a self-referencing foreign key

**Found by** an independent tester (a model): a revert that restored such a key and the name of its parent column passed its check, and got error 1215.

**Cause.** MySQL looks for the parent under the names that precede the statement. A restored table name, column or type (seed 759 of `SeededRevertTest`) fails likewise. **Fix.** `FailureCheck` refuses each first.

**Test.** `RevertFormsTest.refusesASelfReferenceToARestoredName`. **Cost.** None: it reads only definitions.
