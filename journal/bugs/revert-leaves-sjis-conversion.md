# A revert left a conversion to sjis in an expression

**Found by** seed 818 of `SeededRevertTest`. **Cause.** MySQL does not count sjis as a superset of ASCII, so that default character set rewrites a table's expressions, as utf16 does.

**Fix.** It joins that list: on a table with expressions, the change is breaking and its revert is refused.

**Test.** `RevertFormsTest.refusesToLeaveAnExpressionConvertedToSjis`. **Cost.** Such a rollout now needs `--allow-breaking`.
