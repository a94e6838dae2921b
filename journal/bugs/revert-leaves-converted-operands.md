# A revert left `_latin1'x'` for `_utf8mb4'x'`

**Found by** `SeededRevertTest`, with seeds 133, 139 and 147. Seed 43, for which it was first reported, no longer generates the case.

**Cause.** When a column becomes text, MySQL converts the other operands of each expression that reads it, and stores the result. Turning the column back into a number does not undo that.
A default character set of swe7 inserts `CONVERT` as ucs2 does, which the check had missed too.

**Fix.** `InexactText` refuses such a revert and prints its statement. swe7 needs `--allow-breaking` for a table with expressions.

Seed 146 also reports a difference: `CHECK (n <> 1977)` of a dropped table's `YEAR` returns as it was first written, `n <> 77`. Both mean the same, so that stays.

**Test.** `RevertFormsTest.refusesToLeaveAnOperandThatMysqlHasConverted`. **Cost.** Those reverts are refused also where the results of the expression are equal.
