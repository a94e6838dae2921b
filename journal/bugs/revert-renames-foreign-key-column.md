# A revert failed on a renamed column of a foreign key

**Found by** `SeededRevertTest`, with seed 147: MySQL rejected the second statement with error 1846.

**Cause.** Adding a foreign key or changing a type copies the table, and a copy cannot rename a column of a foreign key or of its parent.

**Fix.** `FailureCheck` refuses that before any shard changes. **Test.** `RevertFormsTest.copyCannotRenameAColumnOfAForeignKey`. There is no cost.
