# The revert of `RENAME INDEX` failed on a zero date

**Found by** `SeededRevertTest`, with seed 165.

**Cause.** The revert drops the index and adds it again. Without a primary key, a second unique key then becomes the clustered one, and MySQL copies the table, which the check had not predicted.

**Fix.** `FailureCheck` scans such a table as one that is copied. The two keys still change their order.

**Test.** `RevertFormsTest.findsAZeroDateBeforeReplacingAnImplicitPrimaryKey`. **Cost.** That scan.
